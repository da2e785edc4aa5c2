# A write in a paused etcd can be stored after a `DELETE` gave 404 (open)

**Found by** a model's reading of the log server. Shown in the simulator, where the test delivers the write late. It was not run on real processes.

**Symptom.** A submission gets 503 while a paused etcd holds its `Accept`. Its gateway restarts, and a `DELETE` of the ID gets 404.
The etcd resumes, and the text is stored and served. Another `DELETE` erases it.

**Cause.** Only the log server checks a write's expiry. A gateway reports the keys of its failed appends, so that a `DELETE` binds a tombstone,
but it keeps only the latest ones, and only in memory. `admin erase` is not affected: it [voids such a write](write-applied-after-its-timeout.md).

**Not fixed.** An etcd transaction cannot compare a time, and a pause has no limit. A restarted gateway would have to void its earlier
writes, which needs a new call in the log's protocol.

**Test.** `tests/gateway/test_delayed_erasures.py::test_deletion_covers_a_write_in_a_paused_etcd` is expected to fail with the restart,
and passes without it.
