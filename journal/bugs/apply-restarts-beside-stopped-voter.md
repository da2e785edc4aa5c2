# `apply` restarted a log member or signer that the stopped ones had to confirm

**Found by** an independent test of the operator's tools, which a model wrote and ran, as a lead without a script.

**Symptom.** With one of three log members down, a setting for one other member's machine restarted
that member. It waited for the stopped one, and the log had no quorum. A signer beside two stopped ones
of five did the same.

**Cause.** Restarts of log members were not checked. The check for signers assumed that a stopped one
returns, which holds only if the rollout includes its machine.

**Fix.** A process counts as available if a gateway reaches it or the rollout starts it. `apply` refuses
the change before its first effect if too few are. If a signer's restart remains from an interrupted
`apply`, it does the rest and exits with 1.

**Test.** `test_log_member_restarts_only_if_enough_others_can_confirm_it` and
`test_signer_restarts_only_if_enough_others_can_confirm_it` in `tests/deploy/test_moves.py`.

**Cost.** Such a change is also refused in the seconds before a gateway reconnects to a returned process.
