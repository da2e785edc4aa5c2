# A repeated `apply` reported success while a signer had no keys

**Found by** an independent tester, a model, with `new_ca_forgets_keyless_signer`.

**Cause.** The need for a resharing after a change of the CA was only in memory.

**Fix.** It is recorded before the change counts as complete.

**Test.** `tests/deploy/test_authority_change.py::test_later_command_reshares_for_a_signer_without_keys`.

**Cost.** None.
