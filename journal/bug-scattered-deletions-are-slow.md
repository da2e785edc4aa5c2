# Scattered deletions can exceed erasure's 60 s (open)

**Found by** the project's own measurements.

**Symptom.** After hundreds of deletions in different old files, erased texts stay on disk for more
than 60 s. No gateway serves them meanwhile.

**Cause.** RocksDB removes a row only by rewriting its table file, which has up to 16 MiB.

**Why it is open.** Smaller files only move the limit, and multiply the number of files, of which the
store keeps 512 open. A bound needs payloads in files that can be overwritten in place, which is a new
store format. It was not attempted.

**Test.** `tests/ledger/test_purge_cost.py`, which is expected to fail.
