# The log served a stored record with a flipped bit

**Found by** a model, by reading. It has no script.

**Symptom.** A subscriber that reads a damaged record from a member's database gets the altered bytes. A replica
that applies them computes another header than the signed one, and halts.

**Cause.** Neither SQLite nor etcd's database has checksums, and the log adds none. etcd's WAL has them.

**Fix.** SQLite's format 2 has a checksum column, which is NULL for earlier records. A checksum inside an etcd batch
would make members of earlier releases serve the batch as one malformed record, so it is a second key of the same
revision. A batch without one is not checked.

A damaged record is not served. An etcd member goes silent, so its clients read from another, and SQLite reports the
record as trimmed, so replicas fetch it from each other. Rejoining was rejected: a leader's snapshot can copy the
damage, several members could fence themselves at once, and a trim removes the record within a minute anyway.

An independent tester, a model, showed with `damaged_last_record_stops_signers` that signers still waited for a
damaged record that they had already applied, because they read their last one again. They now skip it if it is trimmed.

**Tests.** `tests/log/test_embedded_faults.py::test_record_with_a_flipped_bit_is_not_served` and
`tests/log/test_checksums.py`.

**Cost.** One more put in each etcd transaction. 0.3.0 cannot open a migrated SQLite log. The checksums cover
records, and not the databases' own structures.
