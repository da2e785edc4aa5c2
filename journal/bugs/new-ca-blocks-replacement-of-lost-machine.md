# After a change of the CA, a lost machine with a signer and a log member could not be replaced

**Found by** an independent test of the operator's tools, which a model wrote and ran, with `new_ca_blocks_replacement_of_lost_machine`.

**Symptom.** `apply` demanded that the signer be replaced before the log member moves, and then waited without end for the lost machine.

**Cause.** A regression of the fix in `omitted-machine-keeps-previous-ca.md`: every inventory that listed an omitted machine needed
its `join`. The log's names are fixed, so a lost log member stays listed until it can move.

**Fix.** That fix is undone for a machine whose log member was omitted. Any other lost machine can leave the inventory.

**Test.** `test_signer_replacement_does_not_wait_for_an_omitted_log_member` in `tests/deploy/test_authority_change.py`.

**Cost.** If such a machine returns, it needs `apply --renew MACHINE`.
