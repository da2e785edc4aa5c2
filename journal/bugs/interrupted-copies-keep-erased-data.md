# An interrupted backup or restore left a copy that erasure never reached

**Found by** two models that tested storage and the operator's commands, and had not written them.

**Symptom.** After a crash during a snapshot, or a killed `admin restore`, a ready gateway's data
directory kept texts that were erased later. A killed `admin backup` left a hidden copy.

**Cause.** Each was staged under a random name, or RocksDB's `snapshot.tmp`, and only the process that
made it deleted it.

**Fix.** The names are fixed. A replica deletes `snapshot.tmp` and `incomplete-restore` at its start,
and a repeated restore deletes the latter. A backup is staged as the visible `NAME.incomplete-backup`,
and the next backup into that directory deletes each one that no command has locked.

**Test.** `tests/replica/test_interrupted_copies.py`. **Scripts:**
`crash_during_backup_keeps_erased_text`, and a copy of `interrupted_restore_keeps_erased_data` that waits
for the new names.

**Cost.** A replica cannot start while a restore into its directory runs. Copies that 0.3.0 left must
be deleted by hand.
