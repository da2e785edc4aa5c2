# Scheduling under load

All runs are `venire bench` with etcd, 4,000 nodes and 5% paused unless stated. "Zen 5" is a 32-core
virtual machine on which other work took 4 to 12 cores during most of these runs, and whose host
slowed one BLS signature from 142 µs to about 220 µs at times. Those are single runs of 12 to 30 s, so
only large differences mean anything. "Zen 3" is an otherwise idle 32-core machine without VNNI.
[Hedging and batching](hedging-and-batching.md) has the repeated comparisons of the parameters.

## The first scheduler collapsed

It had one timeout, twice a committee's median reply time plus 10 ms, which both asked further members
and counted against the late node. Its window allowed 768 requests per gateway and shrank only after a
batch of 2 s.

That is 20 CPU seconds of queued tasks. Reply times spread so widely that honest nodes were avoided,
each skip raised the quorum, and the larger committees added load. On Zen 5 with 2,000 nodes at
30,000 a minute it asked 284 members per segment and certified 45%.

Wrong guess: that the engine had slowed down under contention. It took 16 µs alone and 17 to 23 µs in
32 processes. The 127 µs or more seen on Zen 3 was its AVX2 back end.

## Changes, in order

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Nodes under `SCHED_BATCH` (Zen 3, alternated; share of 30,000 certified) | 55, 60, 63% | 56, 71, 69% | Yes, though within noise |
| A window driven by vote time, and a second, longer timeout for blame (not timed apart) | 33% certified, 145 asked | 100%, 72 asked, p99 621 ms | Yes |
| Spares from the exact Poisson tail at 5%, not a normal approximation at 1% (`delay`; batch rates 24 and 27) | 45 asked | 40 asked | Yes |
| Extensions sized for failures among their own spares | | Not timed alone | Yes |
| A small penalty for every late vote, so that a node cannot always be late | | Zen 3 ran away again: 134 to 156 asked | With the next row |
| No such penalty while saturated, and at most a fifth of ranks avoided for slowness | | 46 to 55 asked on a saturated Zen 5 | Yes |
| No spares while saturated (Zen 3 goodput, in thousands a minute) | 31, 31, 32 | 42, 49, 33 | Yes |
| 24 batches a second instead of 45 (Zen 3 at 12,000 a minute, p99) | 1020, 1065, 726 ms | 462, 453, 351 ms | 27 |
| Distance from TCP's round trip, not from vote time (500 clauses on 3 cores; "after" is the misjudgment switched off) | 11.2, 15.8 s | 7.1, 4.7 s | Yes |
| One scheduling group for a local cluster, nodes at niceness 3 (`delay`, p99 at 30,000) | 529 and 573 ms | 262 ms | Yes |
| The same at 75,000 | 94 and 99% certified | 100%, p99 705 ms | |
| A fast estimate of mass absence that widens first asks (`withhold` turning at 90,000) | 87% certified over 30 s | 80% over 20 s | No |
| With that, a window of at least four batches instead of two | 80% | 77%, p50 1.8 times as long | No |
| 32 client connections accepted per loop iteration, not one (p99 of the first two seconds; rates 90,000 and 72,000) | 1.8 to 2.7 s | 251 to 264 ms | Yes |
| A window of at least three batches (`withhold`; rates 72,000 and 66,000, so not a clean comparison) | 98.6% over 22 s | 100% over 5 minutes | Yes |

libuv accepts one connection per loop iteration (5 of 100 after 5 iterations in a direct test). Any rise
in latency makes clients open more connections, which then waited seconds in the listen backlog. A
5-minute run at 60,000 collapsed for 15 s and certified 98.5%, most likely for this reason. Both
rejected rows above were measured with this defect present. Only the first was tried again.

The scheduling group mattered most for latency. The launcher had given each operator process its own
session, and Linux gives each session an equal share. All 4,000 nodes together had the weight of one
gateway, so a node that shared a core with an operator process starved while other cores were idle.
An earlier trial on a faster host showed only 299 against 260 ms, and we dismissed it as noise.

## Cost model

Two loads of one run (batches of 16 and 61) give a node's cost as 0.65 ms per task plus 41 µs per
request. At batches of 118, node CPU is 57% kernel, 13% OpenSSL (SHA-256 and TLS), 12% interpreter,
6% operating system, 5% copying and allocation, and 6% BLS.

## Many nodes go silent together

The hardest moment was the 14 s between a fifth of the pool going silent and its suspension, when each
segment needs 46 signers instead of 35. For 10 s, a node that withholds cannot be distinguished from a
paused one, so earlier reports also suspend honest nodes. To limit that, they start only above a silent
share of 10%, cover only nodes that have not replied since then, and wait in inverse proportion to the
share. Suspensions now end over 10 s, because withholders that all returned together repeated the outage.

These are single runs on 18 cores of a busy machine: 2,000 nodes at 12,000 a minute, for 26 or 30 s.

| Strategy | Variant | p50 ms | p99 ms | Asked | Honest nodes suspended |
| --- | --- | --- | --- | --- | --- |
| `withhold` | Before | 202 | 463 | 46.1 | 0 |
| | New, with reports after 4 to 5 s | 197 | 408 | 43.1 | 25 |
| | Also first asks widened by the absence estimate (not kept) | 191 | 390 | 43.0 | 13 |
| `delay` | Before | 212 | 367 | 37.4 | 0 |
| | New | 204 | 366 | 38.2 | 0 |

That would be 26 to 50 honest nodes of 4,000, so the default `outage_timeout_ms` is 7,000. With it, 150 s
of `withhold` on 4,000 nodes at 18,000 a minute suspended 16, and latency began to fall 10 s after the
turn. Two pauses with a reply between them also no longer count as one absence. Widened first asks gain
nothing clear here, and [fill the uplink](wide-area.md#the-uplink-was-the-limit) when nodes are distant;
that table also times the other changes alone.

## The scheduler's CPU

At 10,000 nodes, a batch of 46 requests costs the scheduler 6.4 ms, of which 3.7 ms is for its 225
replies. That is 2% of a loop that starts 3 batches a second, so we left it unchanged.

## Toward 90,000 a minute

Single runs at 8325016, with 4,000 nodes on one machine under `withhold`. Each certified every request.

| Rate | Settings | Timed s | p50 ms | p99 ms | Honest nodes suspended |
| --- | --- | --- | --- | --- | --- |
| 78,000 | Defaults | 40 | 311 | 866 | 16 |
| 90,000 | Defaults | 30 | 516 | 1,923 | |
| 90,000 | `outage_timeout_ms=3000` | 24 | 455 | 1,569 | 60 |
| 90,000 | `batches_per_second=18`, `max_partial_batch_count=4`, `max_spare_count=3` | 24 | 457 | 1,173 | 6 |
| 90,000 | The same | 300 | 327 | 1,119 | 31 |

The last run's worst seconds were near 285 s, long after the turn. A later run had such peaks every
95 s, and the disk wrote over 500 MB/s during one: all eight replicas store the same data, so their
stores compacted in the same second. Each now draws its write buffer size from 24 to 40 MiB.

During the turn, checks took over 500 ms while 7 to 10 cores were idle. Most of that was timeouts,
and each gateway had to discover each of the 800 silent nodes by itself. These trials cover the 22 s
around the turn at 90,000 a minute. Node CPU per answer shows the host's speed, which decided more than
most settings did. "Shed" means that over 1% of the requests were rejected.

| Variant | p50 ms | p99 ms | Node CPU ms | Kept |
| --- | --- | --- | --- | --- |
| A: a window of four batches, and no saturation allowance in the checker timeout | 962 | 1,776 | | No |
| A with spares for the expected absences plus 1.5 standard deviations | 1,315 | 2,034 | | No: up to 78 asked |
| A with a 12 ms scheduler slice for nodes | 1,061 | 2,195 | 11.5 | No |
| A with nodes at niceness 9, not 3 | 594 | 1,360 | 11.7 | 10, a volunteer's default |
| B: A with niceness 10, and silent nodes shared between gateways | 647 | 1,408 | | No |
| C: B with two partial batches in flight, not three | 485 / 656 / 1,480 | 921 / 1,279 / shed | 11.9 / 12.8 / 12.8 | Two batches |
| B with one partial batch | 442 | 881 | | No: a batch over 111 ms would miss the next slot |
| C without sharing | 1,260 / 1,415 | 2,203 / shed | 12.3 / 12.8 | |
| C with the saturation allowance | 433 / 1,250 / 1,305 | 1,006 / 2,610 / 2,296 | 11.8 / 12.1 / 12.8 | |
| C at niceness 3 | 598 / 1,371 | 1,255 / shed | 12.3 / 12.4 | |

The variants are `experiments/archive/saturation_variants.patch`. The wider window showed no gain
of its own, so it stayed at three batches. The first version of sharing rejected about 13% of the
requests: a status with 128 keys exceeded the frame limit, and the replicas disconnected each other.

To remove the host from the comparison, four clusters of 1,000 nodes then ran at the same time on 8
cores each, rotating over the cores. Both rates saturate them.

| Saturation allowance | Niceness | p99 ms at 15,000 a minute | Certified a minute, of 40,000 |
| --- | --- | --- | --- |
| Yes | 3 | shed / 3,271 / 4,064 | 14,930 |
| No | 3 | 3,272 / 2,854 / 3,053 | 19,886 |
| Yes | 10 | 3,419 / 3,910 / 3,437 | 19,692 |
| No | 10 | 2,751 / 2,642 / 2,821 | 21,197 |

3c8b91d combined sharing, no allowance, niceness 10 and two partial batches. Alternated runs of the
turn at 78,000 a minute gave a p99 of 934 / 1,335 / 1,027 ms, against 2,651 / shed / 2,063 ms at
1930d68. It still shed 4.7% over 5 minutes at 90,000, while the host was slow.

## What many gateways showed

All those trials had three gateways. On 32 machines with 12, 3c8b91d collapsed at the turn: it
certified 25% of 330,000 a minute, asked 315 nodes per segment, and suspended honest nodes until the
roster reached its floor. Wrong guess: the missing allowance. With it restored, the network failed
again. Four saturated local clusters, each with 9 gateways and 1,200 nodes on 8 cores, then found the
cause in one run of 50 s at 20,000 a minute:

| Variant | Certified | Asked | Honest nodes suspended |
| --- | --- | --- | --- |
| 1930d68 | 85% | 42 | 0 |
| 3c8b91d | 63% | 59 | 24 |
| The same with the allowance | 59% | 67 | 158 |
| **With the allowance and without sharing** | 86% | 45 | 2 |

Our reading: with sharing, a timeout at any gateway makes all of them plan without a node that is merely
late. The larger committees add load, and so more timeouts. Sharing is now
`experiments/archive/shared_silence.patch`; sharing only overdue nodes was not tried. The allowance
stays, because its removal alone was not run on 32 machines. Nothing yet stops suspensions of honest
nodes from feeding such an overload once it has begun.

## What the higher rates cost at 30,000 a minute

p99 over 5 minutes under `delay` rose from 250 ms at a2f9bec to 304 ms at 8325016, hours apart on a
host of varying speed. Three consecutive runs of 25 s show that a part of it is the code:

| Variant | p50 ms | p99 ms | Mean queue ms | Draw and settle ms |
| --- | --- | --- | --- | --- |
| db3eda7 | 167 | 246 | 52 | 35 |
| 8325016 | 192 | 265 | 66 | 38 |
| 8325016 with `batches_per_second=39` | 178 | 274 | 39 | 46 |

Most of the difference is in the queue. The likely cause, not isolated, is the client's choice of the
gateway with the fewest calls in progress: that one has just finished a batch and started the next, so
it has the longest wait. [Batch slots](batch-slots.md) removed most of that wait.
