# Any reply cancelled a timeout (partly open)

Found by an independent test of volunteer nodes, which a model wrote and ran. Nodes that withheld
every cached task avoided back-off by declining an unknown task.

**Cause.** Any task reply in a checker's grace time cancelled its timeout.

**Fix.** Only the first reply to a task that the node was sent does, and not a checker's `Decline`
or malformed vote before the task expires. A closed batch is kept until its grace times end, so that
an honest late vote is still recognized.

**Open.** In the grace time, a new announcement of models, a new connection or a result of another
task still cancels the timeout, as does a ping reply in the three round trips after it. Honest nodes
send these too when they pause, reconnect or wait for a cache, and a stricter rule has not been
measured under load.

**Test.** `tests/executor/test_sanction_evasion.py`, where
`test_announcement_does_not_cancel_a_timeout` is expected to fail. Script:
`nodes/stray_decline_prevents_backoff`.

**Cost.** A checker that declines an unexpired task late is now penalized, as one that declines it
promptly always was.
