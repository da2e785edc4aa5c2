# A replica exited for a full disk after space was freed

**Found by** the `full-disks` scenario, which had then been changed to allow it.

**Symptom.** A gateway or signer survived a full disk, and exited with ENOSPC once it had space again.

**Cause.** RocksDB reports a failed background flush at the next write. While all disks of a role are
full there are no rounds, so that write came only after the recovery.

**Fix.** A replica that meets ENOSPC while 16 MiB are free restarts under its PID, as it does for
corruption. The scenario again fails on any exit after the space is freed.

**Test.** `test_replica_restarts_if_a_full_disk_has_space_again` in
`tests/replica/test_store_failures.py`, and `full-disks`. It has no reproduction script.

**Cost.** None. The replica is still unready for the duration of one start.
