# Payloads leave RocksDB

## Problem

At 718f967 the peak adds 1,400 table files of 16 MiB a day. `python -m benchmarks.maintenance files` emulates that with files of one row.

| 718f967, on two shared Ice Lake cores | 36 days, 51,000 files | A year, 513,000 |
| --- | --- | --- |
| A purge of one deletion: its duration; the loop's longest stall | 1.0 to 5.6 s; 107 to 311 ms | 15 to 21 s; 1.3 to 2.0 s |
| A flush alone | 16 ms | 134 ms |

A backup also linked every file on the loop. And a deletion rewrote 16 MiB or more, so 500 scattered ones rewrote a whole store of 3 GB.

## What holds the loop

I read rocksdict 0.3.29 and RocksDB 9.8.4.

| Call | Releases the GIL | Grows with the files |
| --- | --- | --- |
| `flush`, `flush_wal`, `compact_range`, `repair`, a `get` of many keys | Yes | The first and third: each installs a new version |
| `live_files`, `create_checkpoint`, `ingest_external_file` | No | Yes |
| `get`, `write`, iterators, properties | No | They wait for RocksDB's mutex while it installs a version |

So no change to the calls alone reaches 100 ms: the family must have fewer files. Erasure wanted smaller ones.

## Options

| Option | A year's stall | A deletion costs | Outcome |
| --- | --- | --- | --- |
| List no files. `max_compaction_bytes = 1` makes one `compact_range` take each file alone. | 57 to 136 ms, measured | 16 MiB, and 2.3 s at a year | Kept for stores that have not migrated yet |
| Table files of 1 MiB | Worse | 1 MiB, and more bookkeeping | [Rejected earlier](bugs/scattered-deletions-are-slow.md) |
| A column family per range of positions | Small | Still a file | On paper. A tenant with a request in every file rewrites the history. |
| Immutable files of 1 MiB, replaced by renaming | None | 1 MiB | On paper. A year has 4.7 million, and each backup links them all. |
| SQLite files with `secure_delete` | A reader waits for a writer's fsync | A page | On paper. They have no checksums. |
| **Plain files, zeroed in place, with their index in RocksDB** | 17 ms, measured | The payload, and an index of 94 kB | Chosen |

New payloads still go into RocksDB, atomically with their round, and move later. So the path of a request has no second fsync. A row hides the file's
copy, and the move syncs the row before it zeroes that copy. Every step can therefore be repeated after a crash, and no journal of dirty
extents is needed. The other two families got files of 64 MiB and more.

| Payloads of 3,130 bytes | 718f967: 1 million answers | 10 million | Now: 1 million | 10 million |
| --- | --- | --- | --- | --- |
| 500 scattered deletions; three runs | 1.4 to 2.0 s, 313 MB | 9.9 to 16.3 s, 2.8 to 3.1 GB | 0.3 to 0.4 s, 5 MB | 3.2 to 3.5 s, 34 to 48 MB |

The time grows until each deletion has a file and an fsync of its own, at about 13 ms. By extrapolation, 3,000 then fit the deadline. The runs of 718f967 had a lower priority.

## Costs

- Each payload is written once more. Moving a million answers takes 4 CPU s, 0.8 of them on the loop. A catch-up pays that too; I did not measure its effect there.
- Reading an old payload takes about 30 µs instead of 14, and 94 µs if its index is not cached. The first version took 490 µs: it sought
  the index with an iterator, and decoded its 4,096 keys.
- A file may be a third larger than its payloads.
- The store's version is 3, so 0.4.0 cannot open it.
- A catch-up still ingests its table files with the GIL held. I did not measure that at a year's size.

## Wrong guesses

- A moved row leaves a tombstone, and a seek passes every one up to its upper bound. Each step of a scan thus cost up to 32,768 of them, which was 70% of an
  archive's time while it built the tenant index. Scans now go in windows of 128 payloads.
- A file of only tombstones reaches the last level by a trivial move and stays there. The purge forces that level's compaction over the moved range.
- One first purge on the year's store stalled for 290 ms, at a load average of 117 and just after the generator's ingestions. A second such run gave 17 ms. I did not find the cause.
- `write_bytes` in `/proc/PID/io` showed 318 MB for 1,000 deletions, as if every file were rewritten. It counts whole folios of the page cache. The disk wrote 19 MB.

## The checksum scan

A million answers are 2,225 steps of 0.9 ms, so the peak adds 1.1 steps a second. The scan took one a second, and started over at each restart. It now takes 20,
stores its cursor every 16, and pauses after a pass so that a small store costs as little as before. A scan by file in a thread would use no loop time, but it
cannot tell a truncated file from one that is being written, and it misses a deleted one.

A pass over a million answers took 80 s beside 6,000 requests a minute (batches of 256), and 130 s beside 600 on two cores (batches of 20). One run each.
