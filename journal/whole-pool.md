# Using the whole pool

## Problem

With a model of 16 ms per segment on 4,000 separate machines, 718f967 certified 4,000 requests a minute of
a possible 63,000. It had four faults:

- A batch's cost was fixed, so a heavy model got batches of one, and the operator's 400 CPU ms per batch was the limit.
  If the manifest understated the cost, batches were too large instead, and the window closed.
- It inferred everything from silence, so it could not tell a busy node from a dead one, and gave a slow node as much work as a fast one.
- A backlog yielded to a target of one pacing interval that included the log's delay. A slow log leader and any other
  tenant then kept it at the smallest window for good.
- A tenant was demoted at a fixed rate of 60,000 clauses a minute, which fits one model on one machine.

"Simulated" figures are from `python -m benchmarks.executor CASE`, with one seed, in virtual time. Differences of a fifth in a p99 are noise.

## The simulator first

It runs the production executor and the production `node.backlog`. Before the executor changed, it gave:

| Case | Simulated | Measured at 718f967 |
| --- | --- | --- |
| `heavy`: the cost is in the manifest | 4,464 a minute, batches of 1.0 | 4,000, 1.0 |
| `emulated`: it is not | 2,199 a minute, batches of 32 | 1,854 to 2,148, batches of 29 to 32 (at 7947619) |
| `stall` | 62% certified, no recovery in 35 s | 64 to 75%, no recovery in 35 s |
| `peak` | p99 200 ms | 208 |
| `backlog-beside-interactive` | 68% of the throughput | 50 to 60% |
| `minilm-turn` | 100 asked, 463 honest nodes excluded, 92% certified | 74 asked, about 400 honest nodes excluded |

The `heavy` row matches only because `commit_ms` models the operator's cost per batch, which is fitted to that measurement.
`minilm-turn` is fitted too: it collapses on 18 machines whose speeds spread with σ = 0.5, but not with σ = 0.3 or on 25 machines. The shared
machine saturates at 131,000 a minute, where the real one reaches 185,000. It does not model caches, the gateway's loop, the frontends or verifiers' queues.

## Decision

docs/scheduling.md has the rules. In short: costs come from the speeds that nodes state and show; one fair queue and one window
replace two of each; members are awaited until their promise; and each commit leaves out those that are behind.

| Simulated | Before | After |
| --- | --- | --- |
| `emulated`, 30,000 a minute | 9% certified | All; 41 executions; p99 3.3 s, and 5.4 s in the 5 s in which the dishonest turn while the window still grows |
| `minilm-turn` † | 92%; p99 8.0 s; 463 honest excluded | All; 0.96 s; 5 |
| `minilm-30000` †, p99 | 2,209 ms | 756 |
| `bert` †, of 7,000 a minute | 5,652 | 6,207 |
| `stall` | No recovery in 35 s | All certified; p99 0.46 s from 5 s after it |
| `peak`; `peak-10-gateways`, p99 | 200; 330 ms | 199; 350 |
| `backlog` | 131,000 a minute | 133,000 |
| `backlog-beside-interactive` | 68% of that; quiet p99 772 ms | 86%; 980 ms |
| `bursts`, the others' p99 | 1,496 ms | 835 |
| `long-texts` † | 2,400 a minute; quiet p99 176 ms | 19,300; 1,508, and about 700 after the first 5 s |
| `overload` †: goodput; median time to a 429 | 127,000; 2.5 s | 126,000; on arrival |
| `crashes` †, p99 | 229 ms | 236 |
| `wide-area` †; `wide-area-peak` †, p99 | 668; 1,144 ms | 579; 1,978, of which 2,738 in the first 5 s |
| `emulated-38000` † | | 35,000 a minute; p99 6.0 s |

† ran before the last changes to the pacing, the target and the budget for skips. The other rows precede the return of `timeout_factor`, the last
threshold for acknowledgements and the last cap on the pacing.

Against each lie (`--strategy`) †, `peak` had a p99 of at most 501 ms in any 5 s. The emulated pool on 1,000 nodes at 43% of its limit certified
everything, with at most 3.0 s, under `postpone`.

### Real processes

`venire bench --nodes 4000 --segment-ms 16 --strategy withhold --rate 30000 --warm-up 10 --duration 20`, on one 32-core EPYC machine, three alternated runs each.
The pool is emulated. The new executor was an early version †.

| | 7947619 | New |
| --- | --- | --- |
| Goodput a minute, of a limit of 63,374 | 2,148; 1,854; 1,938 | 21,390; 22,845; 21,324 |
| Tasks per committee, with its 2 workers | 38 to 39 | 44 to 45 |
| Mean ms: execute, draw, check, verify, settle | 1,100, 14, 3,050, 3, 25 | 820, 235, 2,100, 250, 225 |
| Busy cores | 4 to 5 | 26 to 27 |

That misses 30,000. The emulating machine is close to saturation: a task of 15 requests costs its node about 2.8 ms of real CPU time, in four
steps, and the draw, the verification and the settlement each take 16 times as long or more. So this run does not show the limit of separate machines.

On 36 machines with 12 gateways, another early version was worse than the old executor with the shipped model: a p99 of 652 ms instead of 425 at 30,000 a minute,
and 78% certified of 620,000 a minute, with the nodes half idle. A full batch takes about 250 ms longer than a small one on real links without any queue, which
counted as delay, and a window below one full batch was then throttled by the pacing too. The target now allows for transfers, a backlog
that is alone is not paced, and light load lengthens the interval less. That version then ran on 36 other machines, which had only AVX2 and saturated earlier. It still
lacked `timeout_factor`. Each figure is one run, and none repeats the first cluster's case of idle nodes.

| Offered a minute | Old executor | New |
| --- | --- | --- |
| 30,000: p99 | 604 ms | 484 ms |
| 400,000 | 86% certified | All; p99 6.4 s |
| 620,000 | 70% certified; goodput 414,000 | 55%; 392,000 |

`light-overload` is marginal on a busy Ice Lake machine with either executor. Two cores check 8 to 13 batches a second there, and the quiet tenants alone
start about as many at 12 gateways. Each gateway then runs one batch at a time, and a request waits for two. No run had an idle machine.

| Executor | Delay after the overload, s (1.5 is allowed) | Checkers per batch, of at least 132 |
| --- | --- | --- |
| The old one | 2.05, 1.78, 1.64, 1.16 | 133 to 141 after the first 10 s |
| New, without `timeout_factor` | 3.87, 2.44, 2.42, 1.95, 2.40, 1.53, 2.97, 0.55, 3.06 | 148 to 187, with up to 39 of 150 members excluded |
| With it again, and up to 4 extra pacing intervals | 1.66 | 134 to 142 |
| **With up to 2** | 1.68, 1.16 | 133 to 146 |

Wrong guess: that acknowledgements made `timeout_factor` unnecessary. The simulator agreed, because its run queues have shorter tails than Linux's. I then
tuned the pacing for five runs before I counted the tasks per batch. That count also showed acknowledgements for up to 80% of the tasks, which fell to about 10% once a short
task's threshold followed the usual time of a vote.

## Each rule removed alone

Simulated: `emulated --nodes 1000 --rate 8000 --gateways 2`, which is 49% of the limit and includes the turn. These ran with
a promise awaited for 4 medians, and with longer pacing intervals under load for every batch.

| Variant | Certified | p50, p99 ms | Executions per committee |
| --- | --- | --- | --- |
| All rules | 100% | 934, 1,605 | 42.5 |
| No exclusion by load | **71%** | 4,469, 8,190 | 61.6 |
| Exclusion at 3 medians, not 2 | 100% | 1,458, 3,127 | 50.5 |
| At 1.5 medians | 100% | 898, 1,441 | 43.3 |
| No backlogs in the gateways' reports | 100% | 1,000, 1,703 | 44.3 |
| Redundancy also for members that never acknowledge | 100% | 1,028, 1,652 | 45.9 |
| No cancellation | 100% | 927, 1,571 | 42.7 |
| Timeouts do not grow with the members asked | 100% | 920, 1,619 | 42.3 |
| Every promise is awaited | 100% | 979, 2,082 | 37.3 |
| Batches may cost 4 times as much | 100% | 3,278, 8,362 | 58.7 |
| A quarter as much | 100% | 583, 887 | 39.8 |

Balancing is the one rule without which the pool collapses. Cancellation gains nothing here, and stays for abandoned commits.
Smaller batches are better for the pool, but cost the operator: a quarter of the size is 120 batches a second at 30,000 a minute.
The collapse with larger batches showed a loop: load lengthened the pacing interval, which enlarged the batches, which raised the load.
The interval now grows only for batches whose overhead matters.

Skipping members that keep a late promise needs a budget. With a fixed 4 medians, 4,000 nodes beside a flooding gateway asked 144 members, and
a heavy backlog beside short clauses 77. These rows are on 1,000 nodes:

| A promise is awaited for | `postpone` at 8,000 a minute: p50, p99 ms; executions | A heavy backlog beside short clauses: a minute; executions |
| --- | --- | --- |
| 6 medians | 2,927, 5,673; 48.8 | 6,960; 55.8 |
| 4 upper quartiles | 1,354, 3,430; 40.5 | 5,835; 62.5 |
| **4 medians, and as much again per 5% of members skipped** | 1,052, 3,341; 41.2 | 6,920; 54.4 |

All three certified everything beside the flooding gateway, with 47 to 50 executions. The two cases on 4,000 nodes were not repeated.

## Options that failed

| Option | Result |
| --- | --- |
| Only one target for the pool's delay | At 250 ms, a backlog alone got 109,000 a minute, against 124,000 at 500 ms. At 500 ms, a quiet tenant's p99 beside it was 1.5 s, against 0.74 s at 167 ms. So the target depends on whether anyone shares the pool. |
| The window counts each batch's overhead, and a backlog always has a batch of 32 | 12 gateways on two cores: the other tenants' p50 was 2.6 s. The window now counts requests only, and can be smaller than a batch. |
| Then nothing bounded the number of small batches | `noisy-tenant` failed on real processes, with a delay of 2.6 s. The simulator had missed it because its nodes were three times too fast: on this machine the quiet load alone nearly saturates two cores. Refitted, it gave a p50 of 1,468 ms, and 757 with one batch at a time at the smallest window. |
| Timing silence by twice the median time to a first message | On shared cores that time spreads far more than a vote's: up to 200 honest timeouts a second, 51 asked, and 107,000 a minute. With 8 times, but no longer than a vote's timeout: 39 asked, and 124,000. |
| Excluding by predicted times alone | On one shared machine those are noise. It asked 45 members, against 41 without exclusion. The limit now also follows the votes' observed median, and short tasks weigh little. |
| Growing the window by the root of the load at every load | The emulated pool needed 8 s to reach its rate, against 5 s. |
| Starting the window from the pool's stated capacity | Not built. Nodes that share a machine each state a whole core, so 4,000 on 32 cores would start with 100 times too much. |
| A tenant skips the window whenever its backlog is empty for a moment | At saturation half of the batches were then small: 109,000 a minute and a p99 of 4.8 s. With a memory of 3 s, and a faster convergence of the gateways' windows: 114,000 and 2.1 s. |
| Making batches rarer after any slow one | One stall of the log then idled a gateway for 3 s more. Only a batch that started at the smallest window counts. |
| A deadline on the wire of a few task durations | Not built. It counts from the sending, so a slow uplink or a shared core would make every node decline at once. The gateway skips instead, since it sees the whole committee. |

## What remains

[The window on busy hosts](window.md) has since replaced the window, the pacing and the recognition of overloads.

- [On 36 machines](time-table.md#with-the-new-scheduler) the emulated pool carries the peak for 5 minutes, but the shipped model at 620,000 a minute is still rejected in two runs of three.
- Longer emulated steps, or batches that grow while the operator is the limit, would fit the emulated pool on 32 cores.
- The window needs about 5 s to reach a heavy pool's rate, so a step from idle misses its target. Keeping a tested size through idle periods is untried.
- A quiet tenant beside a backlog has a simulated p99 of 1 s, not 0.5 s. Nodes that share cores cannot let its tasks go first.
- A pool delay of 170 to 500 ms that load does not cause holds a backlog at the smallest window while it shares the pool.
- An overload is recognized only at its first missed deadline, and the frontends do not know of it. `FairQueue.get_missed_timeout_ms` is what they need.
- A burst delays its own tenant's requests that arrive during it, because nothing tells them apart.
- A slow machine of many nodes is balanced only by its tasks' durations, and not by their wait for a core.
- The executor has more constants and states than before, not fewer. The second queue and window and the foreground rate are gone,
  but `loads`, `delays` and `backlogs` are new. The failure detector's penalties are unchanged; promises may make half of them unnecessary.
- Rolling restarts, the loss of all caches, and slicing a batch through its workers were not addressed.
