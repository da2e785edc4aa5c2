# The disk, catch-up time and CPU of a replica

Cluster figures are from otherwise idle 8-core EPYC virtual machines, whose speed still varied by up
to half between runs. Primitive costs are minimums of repeated calls on a shared machine.

## Disk

747e526 stored 1.2 kB per answer. With batches of 20 it is now 546 bytes: about 315 of payloads, 184 of
entries and headers, and 47 of index. The layout's changes were measured only together:

- An outcome's row holds just its round. The round's effects give the rest, and its Merkle leaves.
- Entries use LZ4 with 64 KiB blocks, which removes the keys that a `Settle` repeats from its `Accept`.

| Encoding of one text | Bytes per validation clause | Per generated clause | µs |
| --- | --- | --- | --- |
| None | 344 | 339 | |
| Deflate | 197 | 171 | 14 |
| Zstandard | 205 | 183 | 5 |
| **Zstandard with 3.6 kB of contract phrases** | 168 | 146 | 8 |

The phrases were written without reading the data. The first version had whole boilerplate sentences,
some of which the data also contains; phrases of at most seven words cost 3 bytes more. Compressing a
batch together would make one request's size depend on another tenant's text, and prevent erasure
without the key.

After erasure, 111 bytes per answer are the key, the commitment and the index. The goal of 150 is
missed: 180 with batches of 62. Untried: an index of key prefixes.

## Catch-up

Seconds for a signer to become ready on a million answers in 101,000 rounds:

| Design | Runs | CPU s of its loop |
| --- | --- | --- |
| The loop checks, replays and writes everything (d7fe52f) | 36.2, 28.2, 30.0 | 27 to 34 |
| Three verifiers check each range and write its table files | 14.9, 12.4, 11.5 | 8.5 to 10.5 |
| The same, passing them the frames without copies | 14.4, 12.0, 11.6 | 8.1 to 9.3 |
| With six verifiers | 11.8, 11.7 | 8.3 |
| With one, and with copies | 18.8, 18.0, 18.2 | 7.4 to 8.9 |

The target of 5 s is missed. The loop is the limit, and no part of it dominates: TLS, decoding,
ingestion, and replaying commits, clock readings and epochs. Going further needs headers that cover a
snapshot of that state, and downloads in the verifiers. The same history after erasure took 13.2 s.

Ingested files are durable before the round's state is. Ignoring such rows when reading was rejected,
because the validity of an entry could then depend on them; a start deletes them instead.

## CPU

`python -m benchmarks.pairings`, in ms:

| | 747e526 | Now |
| --- | --- | --- |
| One round's signature, with Lagrange coefficients as small integers | 2.15 to 2.18 | 1.69 to 1.90 |
| Per round in groups of five | 1.29 to 1.36 | 0.90 to 0.99 |

The rows below are CPU ms per batch over all processes of a role, with etcd, 20 nodes and 9,000
requests a minute, in three alternating runs. The machine was nearly saturated, so a cheaper variant
also ran more batches, which spreads the fixed costs and overstates its gain.

| Change | Measured in | Before | After | |
| --- | --- | --- | --- | --- |
| Signers get shares with their polls, and verify them together | The signers' beacon processes | 18.2, 21.4, 17.8 | 8.2, 7.9, 13.7 | Kept |
| The `Accept` shares the log write of the `Commit` | Gateways, signers and log | 169, 162, 252 | 143, 135, 232 | Kept |
| Three clock readings a second instead of five | Gateways, signers and log | 169, 162, 252 | 167, 169, 216 | Rejected |

A signer that learns signatures late must verify a `Settle`'s randomness itself. That adds about
0.9 ms to the workers' check, against 1.4 ms as a check of its own. Clock readings are now verified in
the loop, because a profile showed 15% of it in submitting jobs; that was not timed alone.

One pairing check per settlement costs 8.2 to 8.6 ms before the random weights that it needs, against
8.7 to 9.1 ms for two that run in parallel. Miller loops dominate, and no grouping removes them.
Rejected.
