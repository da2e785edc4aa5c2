# The cost of a round, a catch-up, an audit and a large store

Except in the last section, every run had 18 cores of a Zen 5 that other jobs kept at a load average of
7 to 110. CPU times are up to 1.5 times those of a quiet machine, and wall times are upper bounds.

## A round

`venire bench` could not hold its rate there, so `python -m benchmarks.rounds` runs only etcd, the
signers and three followers. At 40 batches of 12 a second they used 6.5 cores: the signers' verifiers
3.0, their loops 1.4, the log 1.1 and the followers 1.0. About 1.2 cores are used without any batch.

| Roofline of one batch | Unit cost, ms | CPU ms |
| --- | --- | --- |
| Five signers verify the `Settle`: 15 Miller loops, 2 final exponentiations, 13 hashes and decodings | 9.3 | 46 |
| Five signers sign two rounds, and recover their signatures in groups | 0.8 | 8 |
| Three gateways recover two signatures singly | 1.6 | 10 |
| Two log writes, over three members | 8 | 16 |
| Total | | 80 |

That is 6.4 ms per answer at 40 batches and 500 answers a second, before any Python and any work of a
gateway's executor. blst already uses ADX, and arkworks' multi-pairing takes 8.0 ms for 13 pairs against
5.8. The batch rate therefore decides the operator's CPU time. The loops' profiles were flat: no
function had more than 7% of its own.

| Change, each against the row above | Measure | Before | After | |
| --- | --- | --- | --- | --- |
| Gateways announce a `Settle` to the signers while the log writes it | Median settlement less median draw, ms | 23.8, 37.6, 36.5 | 19.3, 32.5, 29.5 | Kept |
| | Cores at 6 batches a second | 2.13, 2.05, 2.04 | 2.11, 2.09, 2.03 | |
| Members ask for the signers' progress only above a quarter of a gateway's window | Not measured alone | | | Kept |
| Signers poll five times a second, and nothing waits in steps of 20 ms for a replica to fall behind | Cores of the eight loops at 4 batches a second, one run | 0.80 | 0.67 | Kept |
| Three clock readings a second instead of five | Cores of the log and the signers' loops, one run | 1.07 | 0.95 | Kept, as 3.3 |
| Instead, a timer slack of 0.5 ms for etcd, whose Go runtime spends 17% in `nanosleep` | Cores of etcd, one run | 0.37 | 0.29 | Kept [later](#the-whole-network-on-a-quiet-host) |

| All four together | Before | After |
| --- | --- | --- |
| A lone request on 200 nodes, alternated: p50, ms | 70.9, 66.2 | 64.8, 63.3 |
| Its mean settlement | 23.9, 22.0 | 17.7, 16.3 |
| Its mean draw | 13.8, 12.9 | 13.2, 12.8 |
| 30 batches a second, side by side at a load average of 7: median settlement, ms | 25.2, 22.5 | 20.2, 18.4 |
| Their cores | 5.53, 5.18 | 5.36, 5.02 |
| 40 batches a second, alternated at a load average near 30: median settlement, ms | 27.2, 34.0, 30.0 | 36.6, 46.7, 21.9 |
| Their cores | 7.28, 7.20, 7.22 | 6.64, 6.51, 6.86 |

The two slower runs at 40 had slower draws too, and the runs side by side did not repeat them. The
targets of 45 ms and of 10 CPU ms per answer are missed.

An announcement needs no trust, because checks are cached by value and only the logged entry asks for
a result. It bypasses the log's quota, so a gateway gets one per open commit and eight at a time.
Building it exposed a waste: a check was repeated if the draw's signature arrived while it ran.

Rejected on paper:

| Option | Gain | Why not |
| --- | --- | --- |
| Two signers stand by, and take the verdicts from signed rounds | 18 ms per batch, the largest left | A round waits for the slowest of three instead of the third of five, and a failed signer costs a timeout. |
| A gateway skips the pairing if all five shares lie on one polynomial | 8 ms | The beacon would rest on the TLS authority instead of its key. |
| A signer takes a draw's signature from the `Settle` that it verified | 3 ms | Untried |
| Signers keep no payloads | Part of the 6% of their loops that is spent in writes | Trimming counts on their copies. |
| A signer syncs only its header guard, an overwrite | 0.2 ms per round | For 2 s, only the log would hold an acknowledged outcome. |
| Recycled WAL files | The same | They keep erased payloads. |

## Catch-up

CPU seconds of a signer with three verifiers, for a million answers in 101,000 rounds:

| Change, each against the row above | Loop | RocksDB's threads | Verifiers |
| --- | --- | --- | --- |
| Before | 8.4 | 6.9 | 20.3 |
| The loop leaves a transfer's rounds encoded, and preloads no roster until it has caught up | 7.2 | 5.7 | 17.0 |
| One staged file per table, which overlaps no memtable and so forces no flush or compaction | 6.8 | 3.4 | 17.3 |

The wall time fell from 14.1 to 10.0 s. Two more pairs, at a higher load, gave 49.7 and 48.9 CPU s in all
before, and 39.9 and 36.1 after. Two last pairs, with new senders, took 9.0 and 10.6 s before and 8.5 and
8.7 s after, and one more run 10.1 s. The target of 5 s is still missed: the loop spends 28% on receiving
546 MB and 34% on replaying commits, readings and epochs. The price of the last row is two small files
per 16 MiB fetched.

## Audit

A million answers take about 790 CPU s, and all but the replay is spread over every core. The replay
therefore bounds the wall time from about ten cores on. Its CPU seconds for 98,000 answers:

| Before | No payload gaps recorded | Also one write per 16,384 rows |
| --- | --- | --- |
| 8.3, 7.8 | 7.2, 7.7 | 7.0, 6.0 |

With 18 processes, a million answers then took 83 s, of which the replay was 63 CPU s, and 112 s at a
higher load. 747e526 took 494 s with three processes, so most of that gain is from the cores.

## A store of 20 million answers

`python -m benchmarks.ledger DIR --stored 20000000` filled 8.6 GB. RSS was 158 MiB at 1.5 million answers
and stayed between 153 and 173 MiB. The loop does slow down, in µs per request with batches of 100:

| | Full store | Empty store, in turn |
| --- | --- | --- |
| Applying | 35, 41, 43, 49 | 17, 23, 29, 28 |
| Of that, looking up the new keys | 13, 15, 16, 19 | 1, 2, 3, 4 |
| The lookup with a cache of 96 MiB instead of 24 | 13, 13, 16 | 2, 3, 4 |
| The same with RocksDB's clock cache | 12, 12, 13 | 2, 3, 3 |

I expected the 25 MB of filters to miss the cache, but a cache that holds them gains little. Each key
probes three more levels in memory that the CPU has not cached. Filters outside the cache would make
memory grow, and a lookup on another thread would put a race into the check that P2 rests on. The
difference is 0.15 CPU ms per answer over eight replicas, about 1% of the network's, so it stays.

## The whole network on a quiet host

`venire bench` at 30,000 a minute under `withhold` had cost 38 CPU ms per answer, 18.4 of them the
operator's. The same code (6adc4da) on a quiet 32-core Zen 5 took 24.5 and 11.55. A third of the earlier
figure was thus the host, and only runs that alternate or run side by side can be compared.

| At 28.5 batches of 17.7 a second | CPU ms per batch | Cores at 2 requests a second | Largest share in `perf` |
| --- | --- | --- | --- |
| Signers' verifiers | 50 | 0.12 | blst 88% |
| Gateways' loops | 38 | 0.27 | Interpreter 65% |
| Signers' loops | 31 | 0.29 | Interpreter 52% |
| Relays | 25 | 0.18 | Linux 40% |
| Gateways' verifiers | 22 | 0.06 | blst 76% |
| etcd | 18 | 0.33 | Linux 58% |
| Frontends | 12 | 0.03 | Interpreter 66% |
| Log servers | 9 | 0.14 | Interpreter 61% |
| Nodes | 231 | 0.78 | Interpreter 27%, kernels 25%, signing 22% |

Warm, a Miller loop takes 241 µs, a final exponentiation 328, a hash to the curve 50, decoding a
signature 55 and adding a key 1.7. A `Settle` therefore needs 6.3 ms in each signer, and the roofline of
a batch is about 55 ms on this host, against the operator's 205. About one core, or 35 ms per batch, is
spent without any request, on polls, heartbeats, clock readings and pings. Their intervals set the
failover times, so they stay.

| Option, each alone | Measure | Before | After | |
| --- | --- | --- | --- | --- |
| A timer slack of 1 ms for etcd | Its cores at 14 batches a second, side by side | 0.29 | 0.24 | |
| | The 10th percentile of a draw in those runs, on saturated cores, ms | 14.3 | 12.9 | |
| A slack of 0.5 ms | Its cores with 4,000 idle nodes | 0.31 | 0.24 | Kept |
| | Mean draw and settlement in those runs, ms | 9.6, 12.3 | 9.4, 11.9 | |
| `GOMAXPROCS=1` instead | Its cores, side by side | 0.29 | 0.25 | Rejected: the draw's 10th percentile was 15.9 |
| `GOGC=400`, with the slack | The same | 0.24 | 0.24 | Rejected |
| Select a committee's keys from the eligible bitmap, without listing the set | µs for six committees on 4,000 nodes | 280, 291 | 199, 316 | Rejected: no gain at this size |
| | The same on 100,000 nodes | 1,902, 5,288 | 471, 791 | |
| Debian's Python, built with profile-guided optimization, instead of a plain pyenv build | Cores of `benchmarks.rounds`; one run each, under different loads | 3.77 | 3.58 | Within the noise |
| blst's shared Miller loop, through `ctypes` | µs for 7 pairs | 7 x 338 | 1,655 | Not built |

pyblst does not expose that loop. The `ckzg` wheel exports it, but not as part of its interface, and
every certificate would depend on that. It would save about 6 ms per batch.

Not built: signers could send a round's shares at once only to the gateway that waits for it, and the
other gateways would recover rounds in groups. That is an estimated 7 ms per batch, but a `Settle` or a
`Sync` names no gateway, and reads through another gateway would wait for a poll.

A signer with three verifiers caught up in 7.1, 8.3 and 7.6 s on 10 cores. Its loop used 4.7 to 5.2 CPU
s and its verifiers 12.6 to 13.7, and no symbol but the interpreter's loop had 4% of the profile. Both
must shrink for 5 s. I first measured 15 to 20 s and looked for a stall, but the local launcher had
configured one verifier on so few cores. An audit of a million answers took 50 s with 10 processes:
436 CPU s, 35 of them in the replay.

### Committee spans

Each figure is one 15 s phase at ae36a8d, with 4,000 nodes under `withhold`. Other jobs used up to 4
cores, and 9 during span 6 at 110,000 a minute. Every request was certified.

| Span | Per minute | p50, ms | p99, ms | CPU ms per answer | The operator's | Egress per answer, kB | Tasks per batch |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 30,000 | 106 | 214 | 26.7 | 12.7 | 246 | 238 |
| 2 | 30,000 | 105 | 204 | 21.9 | 11.1 | 109 | 125 |
| 3 | 30,000 | 101 | 186 | 18.7 | 9.5 | 62 | About 85 |
| 6 | 30,000 | 98 | 204 | 18.2 | 9.5 | 12 | 45 |
| 1 | 110,000 | 281 | 491 | 12.6 | 4.6 | 236 | 232 |
| 2 | 110,000 | 172 | 302 | 11.1 | 4.1 | 101 | 118 |
| 3 | 110,000 | 134 | 262 | 9.4 | 3.4 | 56 | About 80 |
| 6 | 110,000 | 236 | 439 | 9.6 | 3.6 | 10 | 41 |

The tasks per batch bound the nodes that see a request. Span 3 ran on an otherwise idle machine, which
is probably why span 6 shows no further gain in CPU time.

### Earlier versions, with only AVX2

The commits of each pair alternated on an otherwise idle 32-core EPYC without VNNI, with 4,000 nodes
under `withhold`. Each ran its own `venire bench`, so only the later one used HTTPS for the client API.
The first pair had generated texts and no churn.

| Load | Commit | Certified, % | p99, ms | CPU ms per answer | The operator's |
| --- | --- | --- | --- | --- | --- |
| 30,000 a minute for 10 s | [Baseline](baseline.md) | 53.5, 72.2, 78.1 | Infinite | 104, 81, 76 | 16.4, 11.9, 11.2 |
| | ae36a8d | 100 each | 717, 501, 564 | 45, 44, 45 | 14.1, 13.6, 14.1 |
| 40,000 a minute for 30 s | 747e526 | 74.1, 90.4, 91.0 | Infinite | 48, 45, 44 | 7.6, 6.6, 6.0 |
| The first run for 300 s | dbaf9d1 | 100 each | 626, 616, 866 | 38, 38, 38 | 10.3, 10.0, 10.1 |

The operator's cost is higher than that of 747e526, which was saturated and probably ran larger batches.
