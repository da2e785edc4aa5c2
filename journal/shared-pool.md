# Sharing a pool with a backlog

## Problem

Beside 100 interactive requests a second, a bulk job kept 62% of its rate on 8 cores, and those requests had a p50 of 686 ms. The aim is 85% at a p99 of 500 ms.
In a deal, the stage `verify` had a median of 498 ms.

"Simulated" figures are from `python -m benchmarks.executor`, with one seed and, unless stated, dishonest nodes that are already known. Near a capacity, two seeds can differ by a third.
The real ones are single windows of 6 or 7 s from one `venire infer --file` job on EPYC machines, under rules version 3, with the variant switched at run time.

## The verifier's queue

A verifier process held one job at a time, so it finished one job per iteration of its gateway's loop. A pool of 12 nodes has one verifier per gateway, and a batch had seven jobs.
At 15 batches a second, any iteration above 10 ms made them queue beside an idle process. An idle verifier now gets its share of the queue, up to 16 jobs.
A test shows the mechanism. The deal was not repeated with this change alone, and most of those jobs have since gone.

## Pacing the backlog

The window admitted a large batch whenever it had room, and the interactive requests that found it closed started small batches beyond it. The gateways' windows swung between 8 and 44 ms, and the
load of the large batches lengthened the wait of the small ones.

An open loop first showed what is possible. On the simulated 31 cores, whose backlog alone gets 148,000 a minute, equal batches every 150 ms gave 76% at a p99 of 709 ms. So on cores that nodes share, no pacing
reaches both figures: a batch's fixed cost is that of 33 clauses, and a node cannot let a task overtake another node's.

Now the window is turned into a rate, and each batch carries the interactive requests and what that rate has allowed.

| Real: answers a second; interactive p50, p99 ms | 20 nodes, 32 cores | 12 nodes, 32 cores | 200 nodes, 32 cores | 20 nodes, 8 cores |
| --- | --- | --- | --- | --- |
| The backlog alone | 5,503 to 6,402 | 4,865; 5,293 | 2,148 | 2,355 |
| Before, from 3 s after the interactive requests began | 6,162; 892, 1,490 | 4,721; 755, 1,088 | 1,573; 696, 1,381 | 2,110; 829, 1,701 |
| A batch every 150 ms, a target of 120 ms | 5,312; 539, 765 | 3,912; 484, 668 | 1,534; 456, 1,070 | 976; 429, 855 |
| Every 200 ms; on 8 cores, 250 | | | 1,617; 414, 635 | 1,702; 512, 763 |
| Every 400 ms, less as it fills; a target of 90 ms; the full gain | 4,848; 466, 667 | 3,875; 444, 739 | | |
| That with 0.4 of the gain | 4,868; 438, 597 | | | |
| And a target of 40 ms | 4,463; 366, 513 | 3,763; 346, 526 | | |
| Or the operator's delay counted in full | 4,893; 378, 495 | 3,984; 397, 559 | | |

The kept target, 62 ms, lies between the measured ones. The operator's delay still counts only a third, or a slow log would starve a backlog again. A fixed interval fails where the batches' overhead fills the machine, so the wait follows the batch's size.

On 4,000 nodes and 32 slower cores, with the final rules and one run each, an overload certified 69,000 a minute. A bulk call beside 6,000 interactive requests a minute gave 66,000 in all, at a p99 of 734 ms.

## Each change alone

| Change | Simulated case | Without | With |
| --- | --- | --- | --- |
| The pacing and the lower target | `backlog-beside-interactive`: a minute; p99 | 115,000; 1,405 ms | 112,000; 652 |
| | 1,000 nodes on hosts that take half of the time, whose backlog alone gets 73,000 | 37,000; 931 | 37,000; 772 |
| The first shared estimate lowers the window at once | Not measured alone. Without it, the real p99 was 2,059 ms from the third to the ninth second. | | |
| A shared estimate is at most twice the size | `other-bursts`: the others' p99; the burst's | 810; 1,260 ms | 435; 2,655 |
| Running batches lengthen the pacing | `step` to 80% of the capacity: the worst second's p99 | 1,447 ms | 906 with a factor of n, 776 with 2n |
| The interval shrinks as a batch fills, with that rule and a base of 60 ms | `peak`: batches a second; p99 | 28; 193 ms | 29; 184 |
| A batch below the mean cost weighs less | `heavy-and-short`: members asked | 77, on 1,000 nodes | 37, on 400 |
| The timeout allows for a step of the longest task | The same: the short clauses' p99 | 502 ms | 247 |
| An extension may have 25% for long tasks; measured at 20 and 30% | Members asked; p99: `emulated` on 1,000 nodes | 44.5; 1,514 ms | 39.6; 1,660 |
| | `bert` | 39.3; 2,143 | 34.9; 2,250 |
| | `minilm-unequal` | 38.1; 1,120 | 34.7; 1,319 |
| Under congestion, only repeated lateness excludes a member | 12 gateways, saturated equal machines: excluded; signers | 33.2%; 40.0 | 27.5%; 38.2. Without any such exclusion 25.7%; 37.1 |

Each row compares two variants of the version of its time. These ran on the final one, under rules version 4:

| Simulated | Result |
| --- | --- |
| `backlog-beside-interactive` | 66% of 152,000 a minute, at a p99 of 590 ms |
| `other-bursts` | The others' p99 is 394 ms, and the burst's 2,526 |
| `long-texts`, 1,500 nodes | 17,400 a minute; the short clauses' p99 is 589 ms |
| `heavy-and-short`, 400 nodes | 55% of the heavy model's limit; the short clauses' p99 is 210 ms |
| `stall`, 1,000 nodes | A p99 under 1 s from 3 s after the stall. The backlog drains more slowly beside the other tenant: its worst p99 of 5 s is 9.6 s, against 8.7 before. |

Short batches overtake a heavy model's at the nodes. Each counted as an eighth of a window's samples, so they opened it to nearly three times what the pool could carry.

Only 0.3 members of an emulated committee timed out, although 1.8 were skipped. The others were slow members that a quorum with redundant ones had passed. So the tasks came from the redundancy, and not from the balancing, as I had assumed.

Real results of these rules, one run each: a step from idle to 90% of the 69,000 a minute had a p99 of 819 ms over its 10 s. The emulated pool on 256 cores had 48.0 tasks per committee, against 50.2 on other machines.
In `noisy-tenant` the others' slowest request took 0.82 and 1.24 s in two runs. `light-overload` passed twice, with delays of 1.08 and 1.31 s of the allowed 1.5.

The change to lateness then ran on 256 cores with 20 gateways, once each. Before it, 450,000 and 600,000 a minute had 50.6 and 50.2 tasks per committee and over 600 honest members excluded. With it, 520,000 had 44.2 and 202.
Without any balancing, that rate had 50.9 tasks, and only 92.5% were certified.

## Options that failed

| Option | Result |
| --- | --- |
| A worker's task overtakes its gateway's checks at a node | Real: 4,848 against 4,877 a second, and a p99 of 667 against 637 ms. The promises already let it pass other gateways' tasks. |
| The wait of 400 ms follows the share of a model's own full batch | One batch then was a whole window, and a simulated pool of 20 slow nodes fell to 61% of its rate. |
| Requests behind their own tenant's burst do not make the pool shared | They then took over 1.5 s. |
| Each exclusion raises the limit for the next | One or two fewer tasks for `bert` and `minilm-unequal`, but 46.8 instead of 43.1 for `emulated`. |
| An extension has 1% for short tasks | `peak`: 184 against 188 ms, for 2.6 more tasks. |
| Deleting the higher target of a gateway that is slower than its peers | p99 in five pairs, with and without: 2,038, 2,119; 1,950, 1,821; 2,368, 2,489; 3,873, 4,665; 2,853, 2,151 ms. It stays, since nothing else gives a restarted gateway's bulk items their share. That case was not run. |

## A heavy model and a saturated log

With 1,000 emulated nodes on 8 saturated cores, the executor certified 46% and its predecessor 88%, with 5.7 and 2.0 skips per committee. After the change to lateness it certified 72%, with 3.4, on a busier machine.
Each is one run, and the rest of the difference is unexplained.

The search for it found an older fault. Load lengthened the pacing only of batches that cost less than 256 clauses, which no batch of a heavy model does. With a log that takes 110 ms per commit, each simulated gateway kept
30 to 40 tiny batches in flight, until all commits timed out. A partial batch now also waits for the latest draw's delay. At 7,500 a minute, two seeds gave about 5,500 and 6,000, against 1,080 and 3,655.

## Separate batches for a large backlog

The pacing above made every batch small, and an interactive request still took as long as the backlog's part of its batch. A trace of a deal on 8 cores had 914 of 921 batches mixed, at 126 requests each.
Yet nodes let a small task overtake between steps of 5 ms. So the interactive requests got batches of their own again, and the backlog its large ones.

These are windows of 5 s from one `venire infer --file` job on 20 nodes, beside 100 interactive requests a second, on Zen 5 cores whose neighbors were busy. The variant was switched at run time. Two windows of one variant differ by up to a fifth.

| Real: answers a second; interactive p50, p99 ms | 16 cores | 8 cores |
| --- | --- | --- |
| The backlog alone | 5,622 to 6,862 | 2,509; 2,713 |
| Paced, 3 to 8 s after the interactive requests began | 5,180; 765, 1,147 | 2,677; 1,494, 2,733 |
| Paced, 11 to 16 s after | 4,665; 491, 722 | |
| Separate every 250 ms, with a fixed window of 1 × 256 clauses per gateway | | 1,411; 388, 624 |
| 1 × 512 | 4,061; 296, 450 | 1,765; 471, 744 |
| 1 × 1,024 | 4,987; 291, 601 | 2,309; 477, 873 |
| 2 × 512 | 5,883; 384, 597 | |
| 2 × 1,024 | 5,615; 430, 787 | |
| The window follows the backlog's own delay, with a target of 205 ms | 7,634; 650, 1,235 | |
| Of 95 ms | 6,166; 489, 799 | |
| The separate batches' delay bounds it too, with a target of 122 ms | 4,887; 408, 713 | |
| Of 92 ms | 4,957; 449, 733 | |
| **Of 62 ms** | 4,937; 373, 567 | |
| Of 122 ms, and every 200 ms | 5,159; 408, 659 | |

The kept rule is 62 ms and 200 ms, which that table does not combine. The backlog's own delay is a poor signal, because its allowance grows with its tasks.

| Simulated | Paced | Separate |
| --- | --- | --- |
| `backlog-beside-interactive`, 1,000 nodes, every 250 ms: share of the backlog's own rate; p99 | 74%; 676 ms, with a target of 125 ms | 69%; 397 |
| `heavy-and-short`, 400 nodes, in which the dishonest turn: the short clauses' p99; members asked | 788 ms; 44.6 | 230; 38.5 |
| `long-texts`, 600 nodes: a minute; the short clauses' p99 | 15,800; 662 ms | 15,500; 400 |

**On 8 cores the kept rules are poor.** One run at 67689abb kept 90%, 44% and 35% of the backlog's 2,304 a second beside 1, 10 and 100 interactive requests a second, at a p50 of 428 ms for the last.
The separate batches' target is probably out of reach there, so that they hold the window at its threshold, where the overhead is highest. That was not traced.
The threshold is therefore 512 clauses instead of 128. One run then kept 104%, 73% and 58% of 2,523 a second, at a p50 of 527 ms for the last. That is 718f967's share, and below the script's 70%. The figures of 16 cores predate this threshold.

With the kept rules, `noisy-tenant` and `light-overload` passed once each on 8 cores. The other tenants' delays were 0.49 and 0.98 s, of the allowed 1.5.
On fast simulated cores, the first seconds of `noisy-tenant` still have a p99 above 1.5 s for two of six seeds, with or without this change, so its test remains an expected failure.

| Option that failed | Simulated result |
| --- | --- |
| Separate batches at every window, which would have deleted the pacing | `noisy-tenant`: the others' p99 rose from 1,432 to 2,151 ms, and the backlog's goodput fell to a third. |
| The usual target for the backlog's own batches | `heavy-and-short` asked 102 members, and lost a quarter of its goodput. |
| A target that rises with the window | The gateway with the largest window kept it: the first 5 s of `noisy-tenant` on faster cores had a p99 of 2,519 ms instead of 1,365. |
| The load paces separate batches too | It is the backlog's load: a p99 of 727 ms in `heavy-and-short`. |
| Separate batches have the redundancy of an idle pool | 236 against 226 ms. |

## What stands in the way

- **85% at 500 ms.** A separate batch costs about 200 CPU ms even on 20 nodes, nearly all of it the operator's, and three gateways start 12 to 15 a second. That is a third of 8 cores, and a sixth of 16.
  Its median stages at the kept target were 52, 50, 47 and 64 ms, so half of its time is the log's, where it cannot overtake.
- **The operator's cost at 30,000 a minute.** It needs about 20 batches a second. That raises the simulated p99 from 188 to 225 ms. Only [slots](batch-slots.md) avoid this trade-off, and plain clients ignore them.
- **429 within 200 ms, from the start.** See [the start of an overload](early-rejection.md#the-start-of-an-overload).
- **A burst's own tenant.** Its requests that arrive during the burst cannot be told from it, and are over 1% in `bursts`.
- **A step to 90%** has a simulated p99 of 1.1 to 1.2 s. The window is open within 0.3 s, so that is the queueing of cores that are 90% busy.
- **The executor has more rules than before.** It has 80 named constants and 227 attributes, where 718f967 had 44 and 171.
