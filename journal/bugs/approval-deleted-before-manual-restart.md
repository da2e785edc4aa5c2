# Without systemd, `join` could delete an approval before the restart that needed it

**Found by** a model that reran `new_ca_with_moved_machine_stops_network` after that script's own fix.

**Symptom.** In `apply --trust-data`, a log member restarted and still waited for a confirmation, so nothing was certified.

**Cause.** `join --no-systemd` took a failed probe followed by a passed one for the restart, and then deleted the unused approval.
The previous process gives the same results while the other members restart.

**Fix.** With an approval, `join` waits until a starting process has consumed it.

**Test.** `test_approval_lasts_until_a_manual_restart_has_used_it` in `tests/deploy/test_start_order.py`.

**Cost.** None.
