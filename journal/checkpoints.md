# Checkpoints

## Problem

An empty replica replayed the whole history: 7 to 20 s per million answers, so 5 to 15 minutes per day of the peak. Each of eight
replicas also kept all of it. A header covered a round's changes and no state, so there was nothing to start from.

[The protocol](../docs/protocol.md#keys-and-checkpoints) has the format, and [the key set](key-set.md) its largest part.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which rounds | Every 4,096th: 40 s apart at the peak, 27 minutes when idle | The first of each minute, as first designed. Two of those can be fewer than 64 rounds apart, and a replica that starts from the second cannot compute the header that commits to the first. A round number also bounds the replay, and lets a catch-up align its ranges without reading a header. |
| Where the hash goes | A field of the effects, 64 rounds later | A third argument of `changes_hash`. Transfers would have needed a new field. |
| The state's form | Pages of rows, by their hash. Large tables are split by a key's last byte, and only changed pages are encoded again. | Seven sections with their own encodings, and a running hash of the writes to the tables that grow with churn. A receiver would need those writes, and each section a decoder. |
| The 64 signatures before it | In the state hash. They exist by the time of the later header. | Sending 64 headers, and 64 pairings. |
| A catch-up past a checkpoint | Each installed range ends at one, and the ledger takes it | Skipping it. A signer that had installed the next few rounds could not cut the header that commits to it. With two such signers and one crash, the beacon would stop for good. |
| An archive's backfill | A second ledger catches up from round 1 in its own store, which replaces the first at a restart | Fetching rounds into the live store, newest first. An `Erase` then precedes its target, and outcomes, dropped items and usage each need a second, backward implementation. |
| An old ID meanwhile | The gateway uses another archive. The backfilling one answers 503 for every ID without a state, and for each that was pending at the checkpoint. | Asking the key set, to give 404 for an unknown one. It would add a path for a rare case in which 503 is also right. |

The backfill's price is a restart of that gateway, and no old ID before all of them. It takes the live ledger's `Erase` entries early, but
only for an `Accept` that it has closed: an output that arrived later would not be dropped, because the real `Erase` would find nothing new.

Three things that the first design had missed:

- A gateway takes the tenants only with the signed round that changed them, which can be years old. That round is a page.
- An omitted round may have erased a request that is pending at the checkpoint, and no header covers erasures. So a replica that starts
  there keeps no output of those requests.
- A replica with omitted rounds must not count toward trimming the log. It reports a durable position of 0: an archive until its backfill
  ends, and a signer until every archive has reported those rounds.

## Rows are part of the rules

Version 1 hashed its write buffer, and could never change a row. Pages have the same risk: their rows are the store's structs in
MessagePack. I chose that over the protocol's encoding, which has no decoder and takes a Python step per field. Two things contain the risk.

- Each row is decoded and encoded again, so the bytes that an earlier release stored do not matter.
- `tests/keys/checkpoint.json` pins a row of every table, and another test fails for a table that is neither state nor history.

To change a stored row, keep its present struct for checkpoints, and convert where `venire.ledger.checkpoints` encodes and installs rows.
To change what a page holds, start a new rules version.

## Dropping

A signer drops through its oldest checkpoint, once every archive of the present and the next policy, at least three, and its own key set
hold that position durably. It then keeps 8,192 to 12,288 rounds. With fewer archives it keeps everything, and also fetches everything.

## Measurements

[The manual](../docs/checkpoints.md#figures) has the figures and their method. At 100 million IDs, the replay would take 12 to 33 minutes
(extrapolated from 7 to 20 s per million).

| Limit for 100 million IDs | |
| --- | --- |
| 2.2 GB on a link of 1 Gbit/s | 18 s |
| Seven senders, at 50 pages of 16,384 keys a second each | 17 s |
| The receiver's 110 CPU s, on three verifiers | 37 s |

So the receiver's verifiers are the bottleneck, and most of their time is rocksdict's one Python call per row of a table file. With one
verifier, as a local cluster on few cores configures it, 62 million keys took 100 s. The first run on 8 cores took 65 s for the signer and 40 s for the
archive. I suspected the role, but both cost the same CPU time per key: another network had been left running on those cores.

The backfill of 400,000 answers, 187 MB, took 3 to 6 s from peers on the same machine. A signer that had dropped every round of the history kept
10 MB beside its key set.

Those runs had no load. [The manual](../docs/checkpoints.md#figures) now has runs beside load. Not measured: a recovery over a real network. The generated
IDs have positions below 600, so their set takes 19 bytes per key where real positions take 22.

### The backfill's rate

It first ran at 78 of 344 MB/s on a quiet Zen 5 with 2 million answers, and at 30 of 830 on 8 Ice Lake cores with 10 million. I timed each stage alone, with
batches of 256, and then whole backfills beside 30,000 requests a minute. Each figure is one run, on a disk that other jobs shared.

| Change | Its own gain, in CPU ms per MB on the receiver's loop | 4.8 GB, batches of 256 | 0.54 GB, batches of 20 |
| --- | --- | --- | --- |
| The verifiers write payload files, which the store adopts, instead of rows that it moves | 2.04 to 0.01, and half the payloads' writes | | |
| The verifiers also check the entries of a range's first 64 rounds | 0.92 to 0.11 | | |
| A peer's next fetch overlaps the verification, and transfers follow each other sooner | Not timed alone | 76 MB/s with all three | |
| Instead of the latter, transfers of four parts, which travel while the loop installs | Not timed alone | 67 on a link of 125 | 42 and 47 on that link |
| Ranges of 32 MiB and 4,096 rounds instead of 16 MiB and 2,048 | Half the syncs | 98, without a link | 44 and 45 on that link |

I have no run of the old code at these sizes, so the first three changes have only their stage's gain. The disk wrote 342 to 1,948 MB/s in these runs: its
blocks are allocated on first use.

**It still misses half the disk's rate, and with small batches half a gigabit link's.** What stands in the way:

| CPU ms per MB | Batches of 256 | Of 20 |
| --- | --- | --- |
| A verifier: outcome rows, entry hashes, decoding and files, none above a third | 13 | 21 to 28 |
| The receiver's loop: installing a range | 2 to 3.2 | 4.4 to 5.3 |
| The same: ingestion, in wall time. rocksdict holds the GIL through its syncs. | 2 to 4.7 | 3.3 to 5.4 |
| RocksDB's compactions, mostly of the outcome rows | 4.7 | |
| A sender's loop, without TLS | 1.7 | 2.8 to 3.9 |

So three verifiers bound it at 230 and about 120 MB/s. The loop also decrypts the transfers and follows the live log, which in a profile took as much
as installing. Half of this disk needs the backfill's ledger in a process of its own, ranges that are installed without a replay of the
ticks and joins, and more verifiers. With batches of 20, neither the larger transfers nor the larger ranges changed the rate, and I did not
establish whether the receiver's loop or the two senders, on the network's busy cores, were the limit.

Two wrong guesses: I blamed the second write of each payload, which was a quarter of the loop's work. And I first wrote the adopted files' indexes through the
WAL, which a test of damaged stores rejected, because the entries were then durable before their payloads.

The restart of the gateway remains. Its connection to its archive carries the nodes' links and the adopted requests, and cannot be replaced.

One of three runs with 100 million IDs had a p99 of 307 ms, against 189 to 209 with an empty store. The medians, 210 and 195 ms, are within 8%.
I did not find the cause of that run. The runs were not alternated.

## Tests

- `tests/keys/test_oracle.py` starts from each checkpoint of irregular traffic, and must compute every later header.
- In the simulator, six of seven peers tell each of nine lies, and power fails at each of the first 14 writes of a catch-up.
- `python -m tests.keys.sweep` applies the simulator's random faults to networks that have checkpoints. 113 seeds, with 55 starts from one, found no violation.
- `tests/faults/test_checkpoint_recovery.py` upgrades real processes under recorded load, falsifies two signers' key sets, and replaces the disks
  of a signer and of two archives after the rounds were dropped. The signer first reaches only the liars, and must reject their shards. It and
  one archive are killed during their catch-ups. Each archive's store must then hold every answer. Last, it [prunes](pruning.md).

## What failed

- Dropping deleted the 63 signatures before the checkpoint from which a signer had just started, which the next headers cover.
- The replay from round 1 raced the first offer. The first attempt now holds it back, but only the first, or a lying peer could keep it waiting.
- A waiting `POST` of an old ID was never answered by a backfilling archive, because no round would ever bind or finish that key.
- The first run on real processes ended the archive: a staged range could not decode a `bind`, nor the `Erase` that stands for a void. The
  simulator's ranges had been below the size that is staged.
- Under load, the restart after a backfill ended the gateway instead: a lookup reached the closed store and broke the connection that carries the request to restart.
- A backfill had to come within 64 rounds of the beacon, which a catch-up may never do at several hundred rounds a second. I found that by reading.
- A signer that had lost its key set discarded its whole store. Had all five lost theirs, none would have been admitted again. It now fetches only the keys.

## Not built

[Pruning whole rounds](pruning.md), and skipping rounds with a long history, came later.

Signers keep every epoch record, about 120 MB a day under churn. The first checkpoint of a network encodes all its state on the loop. A later
one encodes each changed page, whose size is 1/256 of all identities that ever joined.
