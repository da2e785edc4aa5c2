# Commands run as root left files that the service cannot open

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** The documented restore exited with 0, and the replica then exited at every start.
`certificate install` did the same to a TLS key, and the `dkg` commands to a signer's keys.

**Cause.** The files belonged to root, with modes 0700 and 0600.

**Fix.** `deploy/ownership.py` gives them to the owner of the directory that receives them. Acting as
that user, as `deploy join` does, was rejected, because only root may be able to read the backup.

**Test.** `tests/system/test_file_owners.py`. Reproductions: `operations/restore_as_root`, `key_files_written_as_root`.

**Cost.** None.
