# After an interrupted `apply`, no inventory could replace two lost signers

**Found by** an independent tester, a model, with `interrupted_apply_blocks_signer_replacement`.

**Symptom.** A change of a signer setting was interrupted, and two signers of five were then lost. `apply` refused their
replacement with either setting, because the other three would restart and wait for them.

**Cause.** After the interruption a signer may have either configuration, so every inventory restarts it.

**Fix.** Only a configuration that no earlier inventory had is refused. Otherwise the signers get their files but keep running
through the replacement. `incomplete-apply.json` records them, and a second rollout restarts those whose files changed.

**Tests.** In `tests/deploy/test_start_order.py`: `test_lost_signers_are_replaced_after_an_interrupted_change` and
`test_deferred_restart_happens_in_the_next_rollout`.

**Cost.** Those machines get a second token.
