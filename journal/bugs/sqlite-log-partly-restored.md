# The SQLite log started from an old database file

**Found by** a model by reading, and shown by another's test of operations, `old_log_database_passes_check`.

**Symptom.** After only `log.sqlite` was restored, the member started and reused acknowledged positions.

**Cause.** The rollback counter is a file beside the database, and says nothing of the database itself.

**First fix.** The member recorded its end position in `state` every second and when it stopped, and refused a database
that ended earlier. That missed a copy from the last second before a crash.

**Fix.** It overwrites the position, with `O_DSYNC`, after each commit and before any client learns of the records. That
replaced both periodic tasks of this back end. For etcd, the [other members](restored-snapshot-second-output.md) cover a
restore of only `wal` and `snap`.

**Rejected on paper.** The replicas could report their signed position, and the member could refuse to be behind it. It would have to
accept no append until a threshold of signers had reported, or a position could be reused first, and one report cannot count,
or a hostile gateway could stop the log. An acknowledged record that no round covers yet would still be lost.

**Tests.** `test_restore_of_only_the_database_is_refused` and `test_database_from_the_last_second_before_a_crash_is_refused`, in
`tests/log/test_embedded_faults.py`. The second no longer rewinds the recorded position, which stood for the missed second.

**Cost.** A commit of 2 kB took 0.42 to 0.52 ms, and the position adds 0.22 to 0.29 ms: medians of three runs of 1,000 on a
shared disk. A request waits for two commits.
