# Repeated work in the replicas and the log

## Problem

A review counted eight decodes of each entry before a replica saw it, three objects per request in each ledger, committees ranked on
the signer's loop, and an fsync on that loop. The targets were the operator's CPU time per answer, the idle cores, and the ceiling of a loop.

**The loops gained 10 to 16% and the idle cores about 9%. The total per batch fell by only 2 to 6%,** because pairings and wakeups are most of it.

## Each change in real processes

`python -m benchmarks.rounds` ran each variant on five cores of an otherwise idle 32-core EPYC, side by side, three times with the cores rotated.
Each row includes those above it. Figures are thousandths of a core, summed over the role's processes.

| 14 batches of 18 a second | Signers' main processes | Their verifiers | Gateways' replicas | All, with the log |
| --- | --- | --- | --- | --- |
| Before | 579, 535, 535 | 905, 900, 891 | 263, 244, 237 | 2,390, 2,290, 2,260 |
| Record heads in the log; an open `Accept` as columns | 570, 521, 523 | 902, 874, 873 | 258, 233, 241 | 2,360, 2,210, 2,230 |
| Committees resolved in the verifiers | 517, 487, 479 | 965, 943, 917 | 260, 237, 241 | 2,380, 2,270, 2,230 |
| Every fsync on a thread | 552, 508, 525 | 968, 940, 952 | 257, 232, 246 | 2,410, 2,260, 2,330 |
| Fewer polls; cached hashes; gateways hash no items | 521, 491, 471 | 958, 948, 952 | 254, 234, 218 | 2,370, 2,270, 2,220 |
| Aligned timers | 497, 447, 465 | 968, 924, 922 | 238, 205, 212 | 2,340, 2,150, 2,190 |

| 12 batches of 256 a second | Signers' main processes | Gateways' replicas |
| --- | --- | --- |
| Before | 715, 697, 701 | 356, 345, 346 |
| Record heads; columns | 691, 653, 659 | 350, 315, 328 |
| Committees in the verifiers | 655, 599, 632 | 342, 318, 331 |
| Every fsync on a thread | 669, 632, 661 | 340, 315, 337 |
| Fewer polls; cached hashes; gateways hash no items | 638, 615, 629 | 305, 296, 296 |

| Two lone requests a second | All | Median draw, ms | Median settlement, ms |
| --- | --- | --- | --- |
| Before | 840, 760, 790 | 11.5, 10.6, 11.3 | 24.3, 24.5, 24.7 |
| Through the committees | 850, 760, 830 | 11.1, 10.2, 11.6 | 26.3, 24.2, 25.0 |
| Every fsync on a thread | 870, 780, 830 | 12.0, 10.8, 11.4 | 26.7, 24.7, 26.1 |
| Fewer polls, and the rest | 840, 760, 800 | 12.3, 11.2, 11.2 | 26.5, 24.7, 25.9 |
| Aligned timers | 750, 700, 730 | 11.0, 10.4, 10.6 | 25.8, 23.2, 24.7 |
| Aligned clock readings too; not kept | 680, 660, 670 | 11.5, 10.6, 11.1 | 26.6, 24.2, 25.0 |

The product is the row of aligned timers, but with most fsyncs back on the loop. That combination was not measured, and neither was a saturated loop.

## An open Accept as columns

`python -m benchmarks.ledger`, with the variants sharing one Ice Lake core at once, three times. Runs in turn differed by 70% there. Loop µs per request:

| | Batches of 18 | Batches of 256 |
| --- | --- | --- |
| Before | 50.2, 55.8, 57.2 | 21.0, 23.1, 22.5 |
| Columns | 47.6, 54.4, 55.6 | 18.0, 19.0, 18.4 |
| Cached hashes, which this benchmark needs only once each | 49.5, 56.9, 57.8 | 18.2, 19.2, 18.9 |
| No item hashes, as at a gateway | 46.2, 51.6, 55.1 | 15.8, 16.8, 16.3 |

`experiments/ledger_oracle.py` gave the same headers, rows and states as 0.4.0 for 200 seeds of repeated, reordered and late requests.

My first version kept the whole entry while any of its requests was pending. The limit on pending requests would then have let one gateway
pin 256 times as much memory, with one new key per `Accept`. The columns are now compacted whenever a quarter or less remains.

The rest, at 256, is 30% RocksDB, and about 25% hashes that [new rules](rules-version-4.md) remove. Sorting the keys of a write, or
disabling concurrent memtable writes, changed its 5 µs per key by under 4%.

## Committees in the verifiers

This moves work, and saves none: the loops lose 0.7 ms per batch each, and the verifiers gain 0.8. I kept it because the loop is the serial part. A child
receives each epoch once, which takes 0.75 ms at 4,000 nodes. The benchmark has no churn, so it omits that.

## The fsync

I expected a thread to cost little, and signing during the fsync to pay for it. It cost 2.4 CPU ms per batch over five signers, and about 1 ms
of a lone request. The signer now uses the thread only while entries are queued, when a blocked loop would delay them.

## Idle

An idle signer woke 246 times a second on the Ice Lake, for 300 µs each. Half of that was the interpreter, running little code on cold caches. So
timers and peers' messages now fall on one grid of the wall clock, and no interval changes. Across machines, messages share a wakeup only as far as
the clocks and distances agree.

Aligning the clock readings as well (`experiments/archive/aligned_ticks.patch`) saves another 0.04 to 0.07 cores. But log time then moves in steps of 300 ms,
and idle rounds come every 600 ms. It needs the fault scenarios first. Halving the readings saved 0.04 cores in one run, and polling four times less often 0.07.

## Not kept

| Option | Result |
| --- | --- |
| The canonical encoder with exact type tests and `struct` | 6 to 17% of 5 to 25 µs. All of `hash_fields` is about 4% of the ledger's time, so the two repeated hashes are cached instead. |
| Listing a `Settle`'s checks once instead of three times | Not built. Each listing is now a few lookups, and the last must see the final state. |
| Slow heartbeats from standby log members | Not built. They are 320 messages a second, but they also reveal a member that is cut off from its quorum. |

## What stands in the way

The signers' verifiers are over 40% of these processes' time, at 13 ms per batch and signer on this machine, and blst sets that. Within these roles, only fewer batches lower it.
