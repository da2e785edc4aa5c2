# The log serves a stored record with a flipped bit (open)

**Found by** a model, by reading. It has no script.

**Symptom.** A subscriber that reads a damaged record from a member's database gets the altered bytes. A replica
that applies them computes another header than the signed one, and halts. The test shows the first step, for SQLite.

**Cause.** Neither SQLite nor etcd's database has checksums, and the log adds none. etcd's WAL has them.

**Not fixed.** A checksum inside an etcd batch would make members of earlier releases serve the batch as one
malformed record. It needs a second key in each transaction, a new SQLite format, and a rejoin on a mismatch.
None of that was built.

**Test.** `tests/log/test_embedded_faults.py::test_record_with_a_flipped_bit_is_not_served`, expected to fail.
