# An invalid first reply prevented an eviction

Found by an independent test of volunteer nodes, which a model wrote and ran. A node that sent a
wrong output with an invalid signature, and then a validly signed one, was never evicted.

**Cause.** A batch made one proof per node, and the executor queued one per node.

**Fix.** Every contradicted signature that the gateway keeps becomes a proof, and one job per node
appends the first valid one. A third reply to a task, or a second signature of the same output, is
still discarded unread and affects nothing.

**Test.** `tests/executor/test_sanction_evasion.py`. Script:
`nodes/invalid_first_reply_prevents_eviction`.

**Cost.** A signature check per invalid proof of a node that is already quarantined.
