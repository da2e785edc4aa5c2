# What users wait for besides a request

Verification, lookups, export, audit, restarts and start-up had not been timed on a large history.
The benchmarks are `benchmarks/commands/`.

Every run here had three cores at the lowest priority, on a 32-core machine whose load average was
60 to 490. Wall times are upper bounds, and the CPU time of unchanged code varied by up to 1.9 times.

## Getting a million answers

A real cluster would need an estimated 2,500 CPU s for 50,000 batches of 20. `history.py` takes
265: it drives the production ledger with a local cluster's keys, and signs each aggregate once with
the sum of its secrets. That also allows a roster of 4,000 with churn. The logits are random, but the
client verifies the replies and the audit passes. The history has 101,065 rounds and 1,002 epochs.

## Changes

| Change | Before | After |
| --- | --- | --- |
| Keep the store's options on reopening: CPU to look up an absent key | 14.5 to 17.3 µs | 2.2 to 2.8 µs |
| Check the subgroup of a committee's sum only: CPU of a cold verification, 217 signers, alternated twice | 34.7, 33.0 ms | 25.9, 19.2 ms |
| The same with 300 signers, one run each | 50.2 ms | 25.4 ms |
| Rebuild no old roster for a lookup, measured only together with the first row: gateway CPU per Zipf and uniform lookup | 1.01, 1.07 ms | 0.63, 0.87 ms |
| Apply a transfer's chunks while later ones are verified: wall time from an empty disk, gateway and signer | 116, 197 s | 251, 142 s |

The last row shows no gain: the machine's load decided it. Before that change, a gateway's 55 CPU s
of applying and 34 CPU s of verifying ran in turn, which bounds the gain at 38%. Building each epoch
once and counting pending requests incrementally were not timed.

**The store.** A restarted gateway grew by only 58 MiB under random lookups, though its block cache
should hold 128 MiB. RocksDB's own log showed a cache of 8 MiB and no Bloom filter: rocksdict ignores
the table options of an existing database unless the column family is named. A benchmark of a new
cluster cannot show this.

**Cold verification.** Most of it was the decoding of keys. The signers have checked the subgroup of
every key in a signed roster, so the verifier need only check the sum.

| Decoding a key | µs | Verdict |
| --- | --- | --- |
| pyblst, with the subgroup check | 108 | Kept for replicas, whose keys are preloaded |
| arkworks, unchecked | 106 | No gain |
| blspy, unchecked | 36 | No faster than its successor chia_rs |
| chia_rs, unchecked | 35 | Chosen, and later [removed for its size](deployment.md#install-size) |

It costs 18 MB on disk, 6 to 11 ms of import time and 12 MiB of RSS in a process that verifies, and
six more decodings (0.65 ms) per batch. The import is outside the figures above, so a command that
verifies one certificate gains only about half as much. The browser verifier still checks each key.

## Not done

- **One pairing equation per certificate.** A warm verification spends 82% of its time in blst, with
  18 Miller loops of 0.36 ms and 4 final exponentiations. Random weights would leave 14 and 1, which
  saves an estimated 1.9 ms. Batches of 15 would still stay far below 2,000 answers a second.
- **Partitioned indexes and filters.** On a million keys an absent key took 2.8 µs against 3.2, and
  with a cache of 1 MiB, 5.0 against 3.3. A much larger store is untested.
- **Faster replay.** Its profile was flat: canonical encoding, store writes, row updates. Catch-up
  has since [stopped replaying](replicas.md#catch-up).
- **Start-up.** Importing the client takes about 190 ms, most of it in aiohttp.

## Memory

| Process | RSS in MiB | Plateau |
| --- | --- | --- |
| Gateway after 0, 10,000 and 20,000 lookups | 98, 235, 238 | Yes |
| Gateway after the first and the last eighth of catch-up | 137, 285 | Not reached |
| Signer, the same | 120, 261 | Not reached |
| The audit's replay process, the same | 109, 274 | Not reached |
| That with caches of 8 MiB and no signature checks, after 3 and 8 eighths | 188, 207 | Nearly |

Each store may use 128 MiB of cache and 128 MiB of write buffers, and an audit opens two. A million
answers do not fill them. The last row attributes most of the growth to the caches, but not all.

## Contention mistaken for distance

At faeee30 the scheduler took the fastest vote time for the round trip, so on few cores it shrank
batches and used more CPU. On 100 nodes, 500 clauses took 36 and 42 batches (11.2 and 15.8 s), against
7 and 6 (7.1 and 4.7 s) without that estimate. Since e8523e6 the round trip comes from TCP.

## Limits on peers

- **Peer messages.** Token buckets belong to a peer's name, because a limit per connection is reset
  by reconnecting. The interval between transfers had that defect. Excess aborts the connection.
- **Handshakes.** `create_server` hides a connection until TLS completes, so the relay accepts its
  own. Refusing every new connection at the limit lets one idle host exclude all nodes. Always
  evicting the oldest can keep any handshake from finishing when a large pool reconnects. The relay
  evicts only from an address that has more handshakes than the new connection's.
- **Models.** A node removes nothing while it has no gateway, and removes the files of an earlier run
  only once it has a majority of them, so that an outage causes no new download.
