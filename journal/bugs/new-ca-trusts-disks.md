# A change of the CA skipped the check of restarted disks without being asked

**Found by** a model that read the change which lets a new CA complete beside lost machines. It was not reproduced on a network.

**Cause.** If too few machines remained, `deploy apply` let the others start unconfirmed. A restored disk among them could then
fork the log.

**Fix.** `apply` fails before the restart unless it has `--trust-data`.

**Test.** `tests/deploy/test_authority_change.py::test_restart_skips_the_confirmation_only_on_request`.

**Cost.** The operator repeats the command, and the machines join again.
