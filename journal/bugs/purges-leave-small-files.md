# Each purge left one more small file

**Found by** a model, by reading, and then measured. It has no script.

**Symptom.** 150 purges with a few new payloads between them left 150 payload files of a few KiB. A replica purges
up to 9,000 times a day, and every compaction takes longer with more files.

**Cause.** A purge flushes the new payloads and moves their file to the last level, where RocksDB merges nothing.

**Fix.** Each purge merges the longest run of adjacent files that fits 16 MiB, if that has at least 16 files.

**Test.** `tests/ledger/test_purge_cost.py::test_purges_leave_few_small_files`.

**Cost.** About every fifteenth purge rewrites up to 16 MiB more.
