# A retention period silently missed requests of rules version 1

**Found by** the project's own documents.

**Symptom.** `admin key retention` exited with 0 although it could not erase the stored requests of
release 0.1.0.

**Cause.** Those record no tenant. Only `admin erase` reported that.

**Fix.** Both commands make the same check. The period is set, and the command exits with 1 and names
the remedy. The requests' tenants cannot be recovered.

**Test.** `tests/faults/test_erased_files.py`. It has no reproduction script.

**Cost.** Until such a network has pruned those rounds, a script must expect the exit status 1.
