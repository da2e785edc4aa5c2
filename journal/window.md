# The window on busy hosts

## Problem

On 36 machines, the [previous executor](whole-pool.md) rejected 14 to 40% of 400,000 to 620,000 requests a minute while the nodes were 35 to 43% idle.
Most gateways served their share without a queue. The others, on machines that lost a third of their time to their hosts, had closed their windows.
MiniLM at 30,000 a minute collapsed differently: its window stayed open while each committee grew to 70 tasks.

"Simulated" figures are from `python -m benchmarks.executor`, with one seed. Differences of a fifth in a p99 are noise, and near a capacity far more.

## Reproducing it

The simulator gained a gateway's loop, verifier, relays and frontends as queues on shared cores, 3 ms for each new TLS connection, and hosts that take a core
for about 8 ms at a time, at a level that changes every 10 s. The costs are fitted to the good run of [the time table](time-table.md#with-the-new-scheduler).

| `cluster`, ms | Queue | Execute | Draw | Check | Verify | Settle |
| --- | --- | --- | --- | --- | --- | --- |
| Measured means at 620,000 a minute | 109 | 174 | 57 | 155 | 9 | 82 |
| Simulated, including 2 s of growth from idle | 219 | 140 | 48 | 127 | 9 | 89 |

With 20% stolen instead of 13%, one gateway's window fell from 166 clauses to 22 in two seconds, and its queue grew to 3,900. Its backlog made the clients open
connections, whose handshakes slowed its machine further. The window could not shorten a delay that it had not caused, so it shrank without end.

## Decision

docs/scheduling.md has the rules. There are two controls, since there are two kinds of cost. The nodes' and links' cost is per request, and the window bounds it.
The operator's cost is mostly per batch, about as much as 70 clauses, and only the pacing lowers it.

| Change | Simulated case | Without | With |
| --- | --- | --- | --- |
| The first version: Little's law, and an allowance for the loop's lag | `cluster` with 20% stolen: p99 of the second 5 s | 7,176 ms | 1,959 to 2,501 |
| The log's delay only paces | 100 nodes, 20,000 a minute, appends delayed by up to 900 ms: certified | 4% (the previous executor) | 100% |
| Balancing by the time to a member's first message | 8 unequal machines at 49% of their limit: p50, p99, tasks asked | 1,008, 2,712 ms, 41.5 | 649, 1,415, 43.8 |
| A higher target for a gateway slower than its peers | 12 gateways near the pool's capacity: p99 | 5,396 ms | 2,301 |
| The same | 12 gateways, 40% stolen, overloaded: goodput a minute | 137,000 | 144,000 |
| A higher target for a small window behind which requests wait | Those two cases | 5,396 ms; 137,000 | 1,934; 147,000 |
| Both, in the final form | | | 1,952; 153,000 |
| A task takes at most 250 ms, not 500 at span 6 | `minilm-unequal`, slowed to above its capacity: certified; tasks asked | 43%; 92 | 90%; 53 |
| Pacing that load lengthens up to 7.5 times, not 3 | The quiet load of `light-overload`: p50, p99, two seeds | 1,021, 2,193; 1,218, 2,731 (previous) | 697, 1,936; 808, 2,035 |
| That pacing ends at 1.1 s, not 1.56 s; 0.85 s gave 1,682, and 1 s is used | The same on faster cores: p99 | 1,755 ms | 1,610 |
| A linear update, without the workers' arithmetic | `emulated`, 8 s after its start: p99 of the next 5 s | 6,008 ms, 1.2% rejected | 3,126 |
| No batch starts while the log is stalled | `mass-failure --strategy postpone`: p50, p99 | 909, 5,630 ms | 558, 6,123 |
| An overload starts at a standing queue | `overload`: p99 of the certified requests in the first 5 s | 8,851 ms (previous) | 4,111 to 5,074 |

Each row compares two variants of the version of its time. Only these ran on the final one, or on one that differs in a detail of the small window's target and in the limit of the pacing:

| Simulated | Previous | Now |
| --- | --- | --- |
| `emulated`: p99 per 5 s; tasks asked | 5,672, 3,299; 41.3 | 3,402, 3,038; 43.2 |
| `peak`: p99 | 202 ms | 199 |
| `step`: p99 per 5 s | 1,748, 1,258, 1,661, 1,099 | 2,313, 1,304, 834, 891 |
| `stall` on 1,000 nodes: p99 per 5 s | 12,340, 9,434, 4,157, 466 | 8,783, 6,798, 1,353, 497 |
| `backlog`, a minute | 133,600 | 133,800 |
| `backlog-beside-interactive`: share of that; quiet p50, p99 | 81%; 385, 1,202 ms | 77%; 375, 1,017 |
| `bursts`: the others' p99 | 910 ms | 761 to 855 |
| `noisy-tenant`: the others' p99; in the first 5 s | 1,611; 2,202 ms | 1,260; 1,374 |
| `light-overload`: p99 from 5 and 10 s after the overload | 2,800, 2,849 ms | 2,889, 2,886 |
| The same on cores that are 30% faster | 1,818, 2,100 ms | 1,412, 1,468 |
| 30,000 a minute from idle, against each of 11 strategies: the worst p99 of 5 s | | 350 ms |
| `wide-area-peak`, p99 once the window has grown | 934 to 1,298 ms | 921 |
| `long-texts`: a minute; quiet p99 | 19,700; 821 ms | 17,600; 751 (1,500 nodes) |

## On real machines

The first version was worse: 227,000 of 400,000 a minute, with 51 tasks per committee. One archive lost 52% of its time, so a third of the gateways saw draws
of 1 s, which that version still counted. With a floor of three full batches it reached 316,000 and 41 tasks. A fixed floor would overload a pool of two cores for
seconds, so the small window's higher target replaces it. The same run at 620,000 had short queues and yet 67% rejections, which I could not explain or simulate.

The version without the two higher targets then ran on 36 quieter Zen 5 machines, once each beside 718f967, and certified everything:

| Offered a minute: p50, p99 ms | 718f967 | New |
| --- | --- | --- |
| 300,000 | 511, 1,228 | 472, 1,390 |
| 500,000 | 783, 1,555 | 627, 1,186 |

## Removed

| Rule | What it gained |
| --- | --- |
| The delays of running stages, and closing the window at a load of 2 | Not measured alone. Closing it by the batches' mean age, as a cheaper form, changed MiniLM's goodput by under 1%. |
| Postponing a backlog's next batch at the smallest window | `noisy-texts`: a p99 of 1,219 against 1,374 ms. In `light-overload` it held quiet requests for 5 s. |
| A smallest window per gateway, two growth limits, and three pacing formulas | Replaced by the one estimate and one formula. |
| One quick batch outweighs a stall in the load | Nothing. |

The eight modules of admission, batching and balancing still grew: from 1,378 lines, 28 named constants and 75 assignments to attributes, to about 1,470, 35 and 80.

## Failures and wrong guesses

| Option | Result |
| --- | --- |
| Without the rule of one batch at a time | No loss in the simulator, whose pool could carry the slowest pacing. On real processes with slower cores, `light-overload` failed with a p50 of 8 s. It is back. |
| A geometric update, weighted by the batch's share | It grows by 1 + ln(ratio) per round trip, not by the ratio. |
| A batch's share of what is in flight at its end | After a stall all batches end together, and the shares sum to far more than 1. |
| Scaling the present size instead of that at the batch's start | The estimates compound, so each must weigh little. A heavy pool's window then needed 8 s to halve. |
| Counting an idle gateway's one batch as tested | Twelve idle gateways each concluded that the pool was theirs. The time without a batch now counts. |
| Pacing by the delay that includes round trips | `wide-area-peak`: larger batches need more round trips, so the p50 rose from 870 to 1,442 ms. |
| The small window's target by the backlog's waiting time | A burst overshot, and delayed later requests by 1.8 s. Limiting the growth instead lost all of the gain. It now follows the range of the arrival times. |
| Pacing of at most 130 ms per gateway | On 8 cores of a busy machine, `light-overload` failed with a delay of 2.48 s: a pacing of 1.56 s alone exceeds its limit. `noisy-tenant`, at 390 ms, failed with 2.49 s, though its baseline was already 1 s. With 7.5 intervals, both had passed there, with 0.65 and 0.75 s. |
| Exclusion at 1.5 medians | No quicker, and 1.7 more tasks. |
| For fewer tasks on the emulated pool: exclusion at 2.5 medians; a fifth of the budget for skips; both | 42.1, 43.1 and 41.6 asked instead of 43.1, at a p50 7% higher. Not adopted, since unequal machines need the exclusions. |

## What remains

[Sharing a pool with a backlog](shared-pool.md) has since changed the first, third and fourth of these.

- `light-overload` has no clean run with the pacing's final limit. Its one run certified almost nothing, on 8 cores of a machine with a load average of 118. The cause is not established.
- **A backlog beside interactive requests.** On 8 cores, the script gave 65% of the throughput at an interactive p99 of 2.3 s,
  and 82% at 1.8 s with the previous executor. The totals were 1,029 and 938 a second, on a busy machine. Nodes that share cores cannot let a task go first, and each
  small batch costs 70 clauses, so 85% at 500 ms seems to need cheaper batches.
- While such flows share the pool, a gateway gets neither of the two higher targets, so busy hosts can still close its window.
- **Short clauses beside an overloaded heavy model** ask 79 to 136 members. A short task's median is a few milliseconds, so every member in a heavy step is skipped.
- One batch can be a gateway's whole window, and a straggler then blocks that gateway for seconds.
- A member that states a later finish than its backlog explains, and keeps its word, is never excluded.
- Slicing a batch through its workers was not built. Its arithmetic is about 3 of a hop's 28 ms, and slices would add messages to the loop for which the hops wait.
- The failure detector's penalties were not ablated.
