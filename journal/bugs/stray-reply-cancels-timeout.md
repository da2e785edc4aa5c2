# Any reply cancelled a timeout

Found by an independent test of volunteer nodes, which a model wrote and ran. Nodes that withheld
every cached task avoided back-off by declining an unknown task.

**Cause.** Any task reply in a checker's grace time cancelled its timeout.

**Fix.** Only the first reply to a task that the node was sent does, and not a checker's `Decline`
or malformed vote before the task expires. A closed batch is kept until its grace times end, so that
an honest late vote is still recognized.

An announcement of models, a new connection, a result of another task or an early ping reply still
cancelled it. Honest nodes send these too, so they still end a suspicion. But each late vote now has
its own deadline, twice the grace time plus one timeout and three round trips later, which only the
reply to that task removes. A missed deadline adds 1 to the penalty, unless the timeout has had one.

**Test.** `tests/executor/test_sanction_evasion.py`. Script: `nodes/stray_decline_prevents_backoff`.

**Cost.** A checker that declines an unexpired task late is now penalized, as one that declines it
promptly always was. So is one that loses a task with its connection, which alone causes no back-off.
`benchmarks.executor` printed the same figures with and without the deadlines in four 10 s runs: the
default, wide area, 110,000 a minute, and bulk. It models no caches.
