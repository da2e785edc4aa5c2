# A log member that could not read its log admitted an old disk

**Found by** an independent tester, a model, with `failed_log_end_read_admits_old_disk`.

**Symptom.** A restored member and a lagging one could form a quorum if the third, which held every record, started with a full
disk or had its isolated etcd killed.

**Cause.** Every failure to read the end of the Raft log was announced as an empty log, which admits every other member.

**Fix.** A kill, or a lack of space, memory, descriptors or permission, announces nothing, and the read is repeated. Any other
failure of etcd still counts as damage.

**Test.** `tests/log/test_admission.py::test_only_damage_counts_as_an_empty_log`.

**Cost.** After a restart of all three members, one full disk keeps the log down until it has space, or until `--trust-data`.
