# `node leave` succeeded while the node's return was in flight

**Found by** an independent test of the volunteer's commands, which a model wrote and ran.

**Symptom.** A node that had left was started, and told to leave while its join was being appended. The command
exited with 0, and the join then made the stopped node a member.

**Cause.** For a first join, a gateway appends the join and then the leave. For a return, it saw the earlier departure
and reported `left` at once.

**Fix.** A gateway reports that departure only if the node has signed no join for the present use count. A leaving node
whose two stored counts are equal sends that join again before its `Depart`, so this also holds on a new connection.
It stores a new count before it signs it, so that this holds after a crash.

**Test.** `test_leave_during_a_return_outlasts_the_delayed_join` in `tests/node/test_gateway_outages.py`.

**Script.** `leave_during_return_reports_success`.

**Cost.** One write of the status file per new count. Gateways of 0.3.0 still confirm the departure early
(`tests/compatibility/test_mixed_releases.py::test_leave_at_earlier_gateways_outlasts_a_delayed_join`, expected to fail).
