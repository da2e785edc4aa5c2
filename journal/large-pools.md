# Pools of 40,000 and 400,000 nodes

Every figure here is **simulated or calculated**. No cluster of these sizes has run.

## Problem

A committee's size hardly depends on the pool, so an answer should cost the same on any pool. The
roster, the connections and the caches do depend on it. Which of them fails first?

## Simulated

`python -m benchmarks.large_pools NODE_COUNT` runs one production ledger on RocksDB, one scheduler
and one verifier, with real BLS keys. Nodes answer in memory with a fake model and nobody is absent.
Churn is 5% a minute, epochs last 2 s and batches hold 32 requests. The seeded fault simulator is
not used: it would spend its time on 1.2 million simulated connections.

Times are thread CPU time: medians of 5 epochs and 20 batches, from one run per size on a busy
32-core machine. Restart, first verification and memory are single samples.

| | 4,000 | 40,000 | 400,000 |
| --- | --- | --- | --- |
| Signers per segment | 27 | 27 | 27 |
| Batch: scheduler, ms | 4.8 | 4.9 | 4.8 |
| Batch: gateway's signature checks with cached keys, ms | 14 | 14 | 14 |
| Batch: the same without preloaded keys, ms | 25 | 33 | 33 |
| Batch: a signer's validation with cached keys, ms | 9.8 | 9.9 | 9.9 |
| Reply as JSON, bytes | 3,762 | 3,775 | 3,789 |
| **Epoch: ledger, ms** | **5.0** | **81** | **1,210** |
| Epoch: second build of it in `EpochHistory`, ms | 1.9 | 21 | 251 |
| Epoch: scheduler, ms | 0.6 | 16 | 243 |
| Absence scan, once a second, ms | 0.2 | 1.8 | 18 |
| Ledger restart, ms | 10 | 109 | 1,114 |
| Memory: ledger with RocksDB buffers, MiB | 4 | 39 | 150 |
| Memory: scheduler, MiB | 0.7 | 9 | 88 |
| Verify: first answer, without download and JSON parsing, ms | 17 | 45 | 503 |
| Verify: first answer of a later epoch, ms | 12 | 38 | 264 |
| Verify: first answer of a later batch, ms | 13 | 13 | 13 |
| Roster checkpoint as JSON, MB | 0.5 | 5.2 | 52 |
| Roster difference per epoch as JSON, kB | 0.8 | 8.7 | 87 |

## Calculated

The inputs are library measurements: a TLS connection holds 28 to 98 KiB, accepting one costs 3.5
to 5.3 ms, and checking its `Hello` costs 1.6 ms. The run above gave 2.2 ms to validate a join and
0.12 ms to decompress a key. [Later measurements](connections.md) put a connection at the lower bound.

| | 4,000 | 40,000 | 400,000 |
| --- | --- | --- | --- |
| Connection memory per gateway, GiB | 0.1 to 0.4 | 1.1 to 3.7 | 11 to 37 |
| Reconnecting the pool to a restarted gateway, CPU seconds | 20 to 28 | 200 to 280 | 2,000 to 2,800 |
| Keepalive probes per second per idle gateway | 800 | 8,000 | 80,000 |
| Join validation per signer, share of a core | 0.4% | 4% | 37% |
| Preloading keys, CPU seconds per verifier process | 0.5 | 5 | 48 |
| Share of the keys that fit the cache of 131,072 | all | all | 33% |
| Cache of 512 epochs at 8 bytes per roster entry, per replica, MB | 16 | 164 | 1,638 |
| Operator's outbound activations at 30,000 requests/min, Gbit/s | 0.92 | 0.92 | 0.92 |
| The same per volunteer, kbit/s | 230 | 23 | 2.3 |

The bandwidth is 30 recipients x 5 segments x 1,536 bytes per request, without texts or absences.

## First bottleneck

**The epoch change.** It is linear or worse in the pool, although only 0.17% of the pool changes,
and it runs on the event loop of every replica at the same log position, so failover cannot hide it.

- At 40,000 nodes a gateway stalls for 118 ms every 2 s. That is 6% of the time, which adds about
  100 ms to p99. The network would still work.
- At 400,000 it stalls for 1.7 s of every 2 s, beyond the 0.5 s after which peers count a replica as
  down. The network would not serve. Epochs of 60 s, the policy's maximum, cut that to 3% of the
  time, but p99 stays above 1 s.

Since those runs, each epoch is built once and from the changed keys only. At 10,000 nodes, with a
fake curve and a store in memory, the second change took the ledger from 13.0 to 7.0 ms and the
scheduler from 1.9 to 0.7 ms. Joining and hashing the roster takes 3.1 ms by itself. At 400,000 that
flat hash has to become an indexed Merkle tree that is updated per change, with membership paths in
certificates so that a client downloads no 52 MB roster. That is not built.

At 292de10, one run with 40,000 nodes gave medians of 8.0 ms for the ledger's epoch change and 2.0 ms for the executor's. The
executor's absence scan took 19 ms and its share of a batch 10.6 ms, both more than in the table above.

The second bottleneck is that every node connects to every gateway. With the default 3 relays, a
restarted gateway needs over a minute to take 40,000 nodes back. More relays divide that time, but
at 400,000 nodes the connection memory calls for nodes that attach to a few relay machines.
