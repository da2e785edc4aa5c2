# A second key ended a quarantine

Found by an independent test of volunteer nodes, which a model wrote and ran. A node ended its
one-hour quarantine in 7 s.

**Cause.** An invite's history was the record of the latest key that connected with it, member or
not.

**Fix.** It is the record of the invite's latest roster member. A key inherits it when it connects
and when it enters the roster, and the quarantine of a former member also reaches its successor.

**Test.** `tests/executor/test_sanction_evasion.py`. Script: `nodes/quarantine_evasion`.

**Cost.** None.
