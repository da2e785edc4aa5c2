# Standby signers, and the idle network

## Problem

The operator's CPU time at 30,000 answers a minute was [no lower](operator-cost.md) than that of 0.4.0, and the aims were 7.5 ms per answer at span 1, 4.5 at span 6, and 0.6 idle cores.
Unless stated otherwise, the figures are from 16 of a Zen 5 machine's 32 virtual cores, with other jobs on the rest. Code ran up to 1.5 times slower there than on a quiet machine.

| CPU ms per answer, one run each | 4,000 nodes, 18.5 batches a second, saturated | 512 nodes, 28.3 batches a second, with the first standby rule |
| --- | --- | --- |
| Gateways' main processes | 2.27 | 2.41: votes 35%, the 3 ms timer 17%, admission 9%, rounds 9% |
| Relays | 1.67 | 1.37 |
| Frontends | 0.87 | 0.78 |
| Signers' verifiers | 2.24 | 2.49 |
| Signers' loops and key sets | 1.67 | 1.72 |
| Archives, with their children | 1.52 | 1.83 |
| The log | 1.30 | 1.46 |
| All | 11.7 | 12.1, under a sampler |

The profiles are flat. In `perf`, a signer's loop is 54% interpreter and 16% Linux, and no function of ours has 7%. So I looked for whole steps to omit.

## Two signers stand by

Five signers verified each `Certify`, although three make the signature. [Two](round-cost.md) [entries](operator-cost.md#not-built) had rejected letting two rest, because a round would wait for the slowest of three and
a failure would cost a timeout. The first did not show in a measurement, and the second is 30 ms.

`python -m benchmarks.rounds --rate 26 --batch-size 19`, side by side on 8 cores each, one run:

| | Before | After |
| --- | --- | --- |
| Signers' verifiers, cores | 1.40 | 0.92 |
| Signers' loops | 0.87 | 0.72 |
| All, with the log and three archives | 3.65 | 3.07 |
| Draw p50, p99, ms | 14.2, 32.1 | 15.1, 31.4 |
| Settlement p50, p99, ms | 21.2, 41.2 | 21.2, 36.8 |

That is 1.15 ms per answer. A later run with the final rule took 2.94 cores, with a draw's p99 of 71 ms. A standby signer uses the archive's path: it verifies a round's signature, applies the signed verdicts, and halts if its header differs. It signs no round that it
has not validated, except one that already has its signature, so each signature still rests on three validations.

| Question | Option | Verdict |
| --- | --- | --- |
| Who decides? | The standby signers, from the primaries' shares | A corrupt primary could serve them and withhold from an archive. It also needs six more messages per round. |
| | **Each archive, in its polls** | It is the one that waits. Any one activates all. At most two primaries are corrupt, so a first share always starts the timer. |
| Which ones? | The nearest to each archive | Archives at different sites would activate all anyway. |
| | **The last of the policy, if the first are within 5 ms** | Chosen. A network over several sites gains nothing. |
| For how long after a late round? | 5 s | Built first. In the full network on busy cores, the verifiers took 40 ms per batch instead of 29, so I infer that all were active most of the time. |
| | **1 s, prolonged by each late share of a primary** | Chosen. A primary that responds without signing costs one timeout. |
| At low rates? | **Nobody stands by below 16 rounds a second** | There is little to save, and a lone request keeps the three fastest. |

In the simulator, with two primaries crashed, paused, cut off from the log, or sending invalid, different or no shares, no gap between rounds 40 ms apart reached 160 ms (`tests/signer/test_standby.py`).

## Idle

| Operator's cores with 20 nodes, side by side on two shared cores | Before | After |
| --- | --- | --- |
| Idle signers read their clocks together every 400 ms and poll each other only for a signature. A gateway checks its health and its timer half as often. | 0.575 | 0.547 |
| Also no spurious failovers, and no NumPy calls for an empty report | 0.620 | 0.549 |

| `benchmarks/idle.py` with 512 nodes on 8 cores | 0.4.0 | Now |
| --- | --- | --- |
| Side by side: idle cores | 0.91, 0.94 | 0.60, 0.62 |
| A lone request's p50, ms | 69.9, 66.4 | 69.7, 66.7 |
| Alternated, while the machine was much slower: idle cores | 1.46 | 0.95, 0.93 |
| A lone request's p50, ms | 150 | 144, 121 |

So an idle network takes two thirds of 0.4.0's time, which is at the aim and not safely below it. On two cores, three windows of one run gave 0.51 to 0.54.

The changes of the first table were measured only in these groups. Pings now leave in groups of 32 or every 300 ms, and the relays of 512 nodes fell from 0.053 to 0.023 cores between two runs.

**Aligning the readings worked at the third attempt.** Steps of 300 ms had halved the rate of heartbeats. A step of exactly the heartbeat's 400 ms cuts a round each time. Pending requests keep the spread readings, so their refusals are
as early as before, except that the first reading after an idle period can be 100 ms later. I expected 0.06 cores from it alone, and the whole group gave 0.03.

**Idle clients left responsive log members.** An idle profile showed TLS handshakes. An idle client counted two missed checks at each of its checks, which share a grid with the heartbeats. A heartbeat just before one check and just after the next
thus looked like 200 ms of silence. My first fix still left a member after 150 ms, which late heartbeats reached.

## Small things

blst multiplies by a scalar of 255 bits in 74 µs, and by one of 128 bits in 96, so the random weights are now full-size. That is an estimated 0.5 ms per batch.

A signer's ledger takes 7.2 µs per request with batches of 256, or 0.18 cores at 1,500,000 a minute. Item hashes are the largest part, and 6% of a signer's samples on 256 cores. A standby signer skips them. I found nothing else above 5%, and changed nothing.

## The whole network

**Both aims per answer are missed, and span 6 shows no gain.** `venire bench --nodes 1000 --strategy withhold --duration 10`, alternated, one run each. The machine was much slower than in the first table, and span 1 saturated its 16 cores.
With delays like these the primaries are probably often late, so that nobody stands by; I did not count that. A quiet machine is unmeasured.

| | Span 1: 0.4.0 | Now | Span 6: 0.4.0 | Now |
| --- | --- | --- | --- | --- |
| The operator's CPU ms per answer | 11.1 | 9.7 | 11.6 | 11.8 |
| Batches a second | 15.7 | 13.2 | 26.0 | 25.7 |
| p99, ms | 4,233 | 1,056 | 433 | 540 |

## What stands in the way

The batch rate. About four fifths of the cost is per batch, each of three gateways starts one every 107 ms, and that wait is half of the p99, which has no slack against 200 ms.

| Option, none built | Estimated gain at span 1 | Why not |
| --- | --- | --- |
| Archives receive other gateways' rounds in groups | 5% | It adds about 5 ms to a request, and a batch interval that is longer by as much gains the same. |
| Gateways start their batches together, and share rounds | 17% | Likewise, for about 25 ms. |
| One worker for all six segments | 3 to 4% | A certificate promises six. |
| blst's shared Miller loop | 4% | [As before](operator-cost.md#not-built). |
| **At moderate rates, gateways bind their requests and one of them executes all** | About 30%, and at span 6 about 40% | It is the only option that lowers the rate without a longer wait: 16 batches a second instead of 28. But a request that is bound before its batch cannot be shed, two thirds of the answers come from the store, and one gateway's failure delays every client. |
