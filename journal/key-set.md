# The set of bound keys

## Problem

To keep an ID from getting two outcomes, a signer needs only the keys that were ever bound. It keeps 546 bytes per
answer instead, and its lookups and inserts are about 30% of the ledger's work on its loop. [Rules version 4](rules-version-4.md#the-key-set)
moves a set of 16-byte prefixes into worker processes. This entry selects its store. Nothing here is in the product yet.

## Method

`python -m experiments.key_set DIR --store S --keys N` imports N generated records, as a catch-up would. One worker process then
gets batches of 256 keys over a pipe, one at a time, of which four are already present. Every returned bitmap is checked.

Each figure is one run on an Ice Lake whose cores and disk other jobs shared, at a load average of 25 to 90. Rates
are therefore lower bounds, and CPU times include compactions. RocksDB got 6 million warm inserts and 100,000 cold
ones, and LMDB 300,000 and 30,000, because of what it writes.

*Cold* emulates a machine with less memory than the set. RocksDB reads with `O_DIRECT` and a cache of 32 MiB. LMDB starts with
none of its pages cached and keeps what it reads, which favors it. The host may cache the virtual disk.

## Inserts

| Store | Keys | Bytes per key | Warm: inserts a second, CPU µs | Cold: the same | Cold: bytes read per insert | Cold: RSS, MiB | Warm: bytes written per insert |
| --- | --- | --- | --- | --- | --- | --- | --- |
| RocksDB with LZ4, filters resident | 10 million | 26.3 | 90,000, 11 | 59,000, 10 | 186 | 93 | 93 |
| | 100 million | 25.7 | 56,000, 14 | 58,000, 12 | 192 | 219 | 62 |
| The same with Zstandard and 16 KiB blocks | 100 million | **21.7** | 75,000, 14 | 52,000, 14 | 540 | 224 | 53 |
| RocksDB with LZ4, filters in the cache, as in today's store | 10 million | 26.3 | 63,000, 17 | 28,000, 24 | 436 | 83 | 93 |
| | 100 million | 25.8 | 30,000, 27 | 6,700, 70 | 3,761 | 98 | 62 |
| LMDB, without syncs | 10 million | 32.5 | 56,000, 17 | 8,400, 56 | 3,863 | 161 | 2,158 |
| | 100 million | 32.5 | 33,000, 30 | 5,600, 85 | 5,336 | 276 | 13,761 |

Bytes per key are those after the import, with a 6-byte position. LMDB's full pages then split: 300,000 inserts
grew the larger file from 3.0 to 4.0 GiB. Each of its inserts dirties a page, and without syncs a power loss can corrupt it.

The peak is 500 inserts a second, and the goal for the ceiling 50,000. With resident filters, one worker does that at either
size, with a tenth as much memory as the set.

## Transfer

CPU µs per key at 100 million, for records of 22 bytes:

| Store | Sender's scan | Receiver's sort and hash | Receiver's import | Receiver: keys a second and core |
| --- | --- | --- | --- | --- |
| RocksDB with LZ4 | 0.63 | 0.22 | 0.55 | 1.3 million |
| RocksDB with Zstandard | 0.83 | 0.20 | 0.69 | 1.1 million |
| LMDB | 0.66 | 0.18 | 0.33 | 2.0 million |

Scans were timed on the first 2 million keys. No network was involved. With Zstandard, 100 million keys take 89 CPU s, or 22 s on
four workers if they scale, against 18 s for 2.2 GB at 1 Gbit/s. Inserting them one batch at a time would take 22 minutes, so a
catch-up must write table files from sorted shards.

## Decision

RocksDB with Zstandard and resident filters, one database per worker, and four workers, for the import's sake.

| Extrapolated to a year of the peak, 15.8 billion keys | |
| --- | --- |
| Disk | 340 GB, against 8.6 TB today |
| Resident filters and indexes, at 1.5 bytes per key | 23 GB |
| Import | 3.9 CPU hours, or an hour on four workers |

So a recovery within 120 s holds to about 500 million keys, which is 12 days of the peak. Beyond that only a smaller set or a
restored backup helps. A set whose filters outgrow memory must move them into the cache. An insert then costs a read, and one
worker still did 13 times the peak. The ceiling would need about eight.

## Wrong guesses

- The first run took over 30 µs per insert at 10 million keys. rocksdict had reopened the database with default options, and so
  without a filter. The ledger's store has a comment on exactly that. A worker should check its options after opening.
- I expected the size of the set to matter most. Whether its filters are resident matters more: 9 times when cold, against nothing
  measurable for ten times the keys.
- rocksdict offers no ribbon filter, which would save about 30% of that memory.
- I first planned to keep the keys in log order too, for one running hash. That is 38 bytes per key, and needs a sort of the whole set at the receiver.
