# The set of bound keys

## Problem

To keep an ID from getting two outcomes, a signer needs only the keys that were ever bound. It keeps 546 bytes per
answer instead, and its lookups and inserts are about 30% of the ledger's work on its loop. [Rules version 4](rules-version-4.md)
moves a set of 16-byte prefixes into a worker process. This entry selects its store with a prototype, and then describes [what was built](#the-product).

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

RocksDB with Zstandard and resident filters. The prototype suggested four workers, for the import's sake.

| Extrapolated to a year of the peak, 15.8 billion keys | |
| --- | --- |
| Disk | 340 GB, against 8.6 TB today |
| Resident filters and indexes, at 1.5 bytes per key | 23 GB |
| Import | 3.9 CPU hours, or an hour on four workers |

So I expected a recovery within 120 s to hold to about 500 million keys, which is 12 days of the peak. The product reaches about half of that. Beyond that only a smaller set or a
restored backup helps. A set whose filters outgrow memory must move them into the cache. An insert then costs a read, and one
worker still did 13 times the peak. The ceiling would need about eight.

## The product

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where the latest keys are | An overlay on the replica's loop. The worker only looks keys up, ahead of time, and stores those of signed rounds. | Insertion in the worker, as first designed. Its result exists only after the verdict, so each `bind` would wait for a round trip, an archive would wait in the middle of a round, and the worker would need a rewind. |
| Workers | One. The verifier processes check the shards and write their table files. | Four. One already exceeds the goal of 50,000 a second, and 32 more processes on one machine would cost 600 MB. |
| When it starts | On demand, as a new process | A fork at the start, which every network of version 3 would pay for. |
| How the operator starts it | The policy that starts version 4 is refused until every set is filled. The refusing archive starts its own, and each replica that sees a started peer follows. | A policy field, which would change the rules of version 3. The price was that an interrupted `policy upgrade` left its signed policy with the gateways, so the set [now always runs](default-rules.md). |
| What is durable | The position and the chains, at each checkpoint and once a minute. Later rows may survive a crash. A lookup ignores positions that are not before its own, so repeating them is harmless. | The changed chains with each commit: up to 2.8 MB each time. |
| An archive's reads | It keeps its row per outcome, and only writes it | Reading the key set. It is in another process, and the archive looks up states synchronously in a dozen call sites. |
| Block of a shard's chain | 16 records | 64, which makes each saved state 2.9 MB instead of 0.7. |

A lookup covers what was committed when it started. The overlay keeps the latest commit too, and a lookup that is older still is repeated.

A set that is damaged, another network's or ahead of the ledger is emptied. It is then filled from the stored rounds, or
[fetched](checkpoints.md) if that is faster or the rounds are gone. No `bind` is applied meanwhile.

[The manual](../docs/checkpoints.md#figures) has the product's figures: 70,000 inserts a second at 100 million keys, against 79,000 with an empty set.
On the loop, a batch of new keys costs 0.12 µs per key to split, 0.1 to pickle, twice, and 0.17 in the overlay, or 0.54 if any key repeats. The
rest of the measured 2 µs is the round trip. In a profile of a network at 730,000 answers a minute, that was 2.3% of a signer's loop.

A lookup starts when a signer reads the record, or when an archive starts to combine the round's shares, so a lone request should not wait for it. I did not time that.

Eight idle replicas took 0.46 cores under version 3, and 0.43 under version 4, of which their workers 0.002 (one run of 30 s each).

### Tests

The oracle is a ledger that looks up each key in its outcome rows. Its headers cover every bound mask.

- `tests/keys/test_oracle.py` follows irregular traffic with early lookups, crashes, installed ranges and a rewritten open round. It failed for each of three planted
  defects: no repeat of an old lookup, no rewind, and an eviction before the commit. The second went unnoticed until the discarded round differed from the signed one.
- In the simulator, a signer and an archive crash, and lose power, at each of 20 consecutive writes while earlier `bind` entries are appended again.
- Each kind of RocksDB file is deleted, truncated and overwritten. The result is an error or an earlier position, and never an absent key.

## Wrong guesses

- The first run took over 30 µs per insert at 10 million keys. rocksdict had reopened the database with default options, and so
  without a filter. The ledger's store has a comment on exactly that. A worker should check its options after opening.
- I expected the size of the set to matter most. Whether its filters are resident matters more: 9 times when cold, against nothing
  measurable for ten times the keys.
- rocksdict offers no ribbon filter, which would save about 30% of that memory.
- I first planned to keep the keys in log order too, for one running hash. That is 38 bytes per key, and needs a sort of the whole set at the receiver.
