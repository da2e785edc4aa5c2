# How gateways and signers replicate the ledger

## Problem

Eight or more processes replay one log. A `Settle` costs about 6 ms of pairings (two checks of six
statements, 2.9 ms each), blst holds the GIL, and every request waits for two signed rounds. Any
replica may come back with an old or empty disk after the log has been trimmed.

The options below were compared on paper, from measured primitive costs, unless a figure is marked
as measured on a cluster.

## Who verifies

| Option | Cost | Outcome |
| --- | --- | --- |
| Every replica verifies every entry | 6 ms per batch and replica, and catch-up repeats every pairing | Rejected; [scale-out](scale-out.md) has the comparison |
| Gateways assume validity and roll back | Needs an undo log, and stored state that cannot be served | Rejected |
| The running hash covers the signers' verdict on each entry | Gateways need no pairing except the beacon's | **Chosen** |

A gateway takes verdicts only from three agreeing shares, because a corrupt signer can send a valid
share with false verdicts. Its store then holds only signed rounds, which also makes reads simple.

## Where shares travel

Through the log they would add one append (3.7 to 4.0 ms, 13 ms of CPU across the cluster) per signer
and round. They go over direct connections instead.

## Linearizable reads

Asking three signers for their latest round is cheaper than an append, but a wiped or corrupt signer
breaks the intersection argument. A `Sync` entry needs no such assumption. With a fixed 20 ms gap,
polling clients cut 50 to 80 rounds a second against 15 to 30 for real work (measured at 4,000 nodes),
so the gap now equals the previous barrier's duration. That change was not timed alone.

## Work per request

Every replica's single loop applies every request of the network. `python -m benchmarks.ledger` times
that thread with batches of 100. Each row adds one change to the row above; the ranges are three runs
on a saturated machine.

| Change | µs per request | |
| --- | --- | --- |
| Before | 33.7 to 38.1 | |
| One row per open `Accept`, not one per pending request; a restart derives the rest | 25.0 to 26.5 | Kept |
| One multi-get per `Accept` | 23.3 to 25.4 | Kept |
| A Bloom filter on the memtable | 21.9 to 22.3 | Kept |
| One join to encode a tuple of equally long values | 18.1 to 22.3 | Kept |
| One pending count per `Accept`, not two dictionaries | 17.4 to 21.5 | Kept |

Blob files (19.9 to 21.5) and serial memtable writes (19.1 to 22.2) gained nothing over the fifth row.
The periodic fsync moved to a thread, which this benchmark does not time. The fixed cost of a round
stayed at about 130 µs. With `changes_hash` (below), a later side-by-side run gave 23.3 to 29.4 µs
before and 18.2 to 20.1 after.

## Catch-up

The first design replayed signed rounds from one peer at a time. A 30-minute soak then failed: a signer
with an empty disk was not ready within 90 s. The logs of a repeat show the cause: 6 s for 8,000 rounds,
20 s for 33,000, 36 s for 71,000, and 77 to 86 s for about 80,000. Each round cost a replay and 0.3 ms of
curve arithmetic for its signature.

The options were compared on paper, and only the last was built.

| Option | Outcome |
| --- | --- |
| Copy a peer's database files | Rejected: they cannot be checked, and one omitted binding would break P2. |
| A snapshot whose digest three signers attest | Rejected: with two signers down, a third could not recover. Senders must also hold the same snapshot for the whole transfer. |
| A Merkle tree of the state, queried on demand | Rejected: only this is independent of the history, but it adds about 30 hashes and their writes to every request. |
| Bindings first, and the history in the background | Rejected: about five times sooner, but still linear. A ready replica would lack old answers, so replacing disks one by one could lose them. |
| Each header covers the rows that its round wrote | **Chosen.** Any one peer suffices, every write ends at a signed round, an old disk fetches only the difference, and ready means complete. |

A header cannot cover its own signature, and covering the previous one would allow one round per
network round trip. It covers the signature of the round 64 before, so only the last 64 signatures of a
fetch need curve arithmetic. Signers can therefore run at most 64 rounds ahead, which has two consequences.
After an outage, a signer must start signing before it reaches the end of the log. It must also count its
own share, or three live signers would learn signatures only from gateways.

A replica that is current still replays what it fetches, because its batches in flight need each draw.

`python -m benchmarks.commands history DIR catch-up` times a gateway and a signer from an empty disk to
ready, once each, on a shared machine:

| Design | 1,000,000 answers in 101,000 rounds | CPU s | 200,000 answers in 100,000 rounds | CPU s |
| --- | --- | --- | --- | --- |
| Replay (on oversubscribed cores; 116 to 251 s in earlier runs) | 226, 244 s | 140, 137 | | |
| Verified state rows from all peers; entries decoded and checked by `log_hash` | 25.9, 25.4 s | 38, 38 | 14.4, 13.1 s | 18, 16 |
| Entries covered and stored as bytes too | 20.3, 15.4 s | 31, 26 | 9.5, 8.3 s | 12, 11 |

Lookups on a sending gateway went from p50 1.2 ms and p99 2.0 to 2.7 ms, to 1.4 and 7.6 ms. The price is a
second copy of each state row on disk, and 32 more bytes in each header.

That is 50 to 65 MiB of store a second, which one core limits, below the disk and the network. A day at
43 million answers extrapolates to 11 to 15 minutes, so a recent backup still shortens the recovery of a
long history. The largest part is RocksDB's memtable insertion. Sorting each batch made that 10% slower.
Disabling the write-ahead log made it 20% faster, which did not justify a second durability rule.
Untried: building SST files in the verifier processes and ingesting them.

The next soak (3a2f339) kept the recovery promise: 48,000 to 53,000 rounds took 8 to 15 s. It failed 3
of its 131 service checks, all within 70 s in which other jobs raised the machine's load average to about
200. Rounds and commits continued then, but few commits were settled, which suggests starved nodes.

A test of a paused gateway exposed an older defect. On resuming, the gateway could finish the round in
flight before its monitor noticed the gap, and so stayed ready while far behind. Storing a round now
checks for the gap first.

## Processes

Pairings run in forked children behind a socket, and node connections in relay children. At
30,000 requests a minute the three gateways measured 1.3 cores in their main loops, 1.1 in relays and
0.8 in verifiers, so one process per gateway would already be saturated.

## Holes closed

- A gateway could have submitted the root of a subtree as one commitment, and so drawn many committees
  for one unit of the budget. Commitments are hashed again to form their leaves.
- A `Join` is public, so its invite could have been copied. An invite is a key pair that signs the
  node's key.
- One gateway with a broken network could have suspended half of the pool. Two must report a node.
- A policy with mistyped share keys would have made every later round unsignable. The keys must
  interpolate to the beacon key.
- One gateway could have redirected every node for good. A node stores a new gateway list only when a
  majority of its known gateways agree.
