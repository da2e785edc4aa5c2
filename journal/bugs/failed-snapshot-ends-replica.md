# A failed backup ended the running replica

**Found by** a model that read the code.

**Symptom.** In the simulator, an error of the snapshot for `admin backup` ended the gateway.

**Cause.** The snapshot ran as a background task, whose exceptions end the process.

**Fix.** The error is logged and the command's connection is closed, so only the command fails.

**Test.** `test_failed_snapshot_ends_only_the_backup` in `tests/replica/test_store_failures.py`. It has
no reproduction script.

**Cost.** None.
