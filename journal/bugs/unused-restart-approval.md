# A repeated `apply --trust-data` switched off the disk check of a later start

**Found by** an independent tester, a model, with `repeated_trust_data_leaves_approval`.

**Symptom.** After the repetition of an interrupted command, a signer that was restarted later signed without the others'
confirmation.

**Cause.** `join` wrote the approval even for a process that it did not restart, and nothing deleted an unused one.

**Fix.** It writes the approval only just before a restart, and deletes any that remains once the process is ready.

**Test.** `test_approval_covers_only_the_restart_of_its_own_rollout` in `tests/deploy/test_start_order.py`.

**Cost.** None.
