# The SQLite log started from an old database file

**Found by** a model by reading, and shown by another's test of operations, `old_log_database_passes_check`.

**Symptom.** After only `log.sqlite` was restored, the member started and reused acknowledged positions.

**Cause.** The rollback counter is a file beside the database, and says nothing of the database itself.

**Fix.** The member records its end position in `state` every second and when it stops, and refuses a database
that ends earlier. For etcd, the [other members](restored-snapshot-second-output.md) cover a restore of only
`wal` and `snap`.

**Test.** `tests/log/test_embedded_faults.py::test_restore_of_only_the_database_is_refused`.

**Cost.** One small synced file a second. A copy from the last second before a crash is not detected
(`test_database_from_the_last_second_before_a_crash_is_refused`, expected to fail). Detecting it takes a second sync for every append.
