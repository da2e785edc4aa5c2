# Scattered deletions could exceed erasure's 60 s

**Found by** the project's own measurements.

**Symptom.** After hundreds of deletions in different old files, erased texts stay on disk for more
than 60 s. No gateway serves them meanwhile.

**Cause.** RocksDB removes a row only by rewriting its table file, which has up to 16 MiB.

**Tried.** Files of 1 MiB would pass the test, but each compaction also costs time for every file of the store. With
tiny files, a deletion took 14 ms of CPU time among 665 files and 34 ms among 11,338, in one run each. At 30,000
requests a minute, files of 1 MiB would number about 12,000 after a day. By extrapolation, a deletion would take as
long as today's 0.2 s after about eight days, and longer from then on.

**Fix.** Payloads move into [files that are zeroed in place](../payload-files.md).

**Test.** `test_deletion_rewrites_at_most_a_mebibyte` in `tests/ledger/test_purge_cost.py`.
