# One flipped bit in etcd's WAL forked the log

**Found by** a model's independent test of storage, `storage/etcd_wal_bit_flip_forks_log`.

**Symptom.** A member with a flipped bit in a frame's length formed a quorum with a lagging one.
Acknowledged records were overwritten, and signers halted.

**Cause.** etcd takes such a frame for a torn write and cuts its WAL there, after the launcher had judged
the disk to be current.

**Fix.** The [rule for restarted members](restored-snapshot-second-output.md) compares the ends of the
Raft logs that remain after etcd's repairs. It has the cost that is recorded there.

**Test.** `tests/log/test_admission.py::test_damaged_and_lagging_members_form_no_quorum[prepare_bit_flip]`.
