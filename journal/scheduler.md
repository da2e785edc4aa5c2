# One scheduler, and shared failure reports

## Problem

The gateway rejected requests that the network could serve. Admission predicted each request's
duration, and read a fault's one-time delay as lost throughput. Each gateway also found every bad node
alone. In a step to 30,000 requests a minute with 800 nodes sending bad signatures, it rejected up
to 16%.

## Decision

- Shed only on facts: a request's own wait, or memory. That needs late binding, so a waiting request is
  bound with its settlement.
- One window per traffic class, driven by the summed queueing delay of a batch's stages.
- Gateways exchange bitmaps of failed members outside the log.
- Both traffic classes share each batch.
- Six workers again, one per segment.

## Options that failed

Newest-first service in an overload starves closed-loop clients, so the queue is FIFO with CoDel's
rule. Five more rules were tried on `benchmarks.executor` and dropped, and their figures were not kept:
dropping from the head, two rates with hysteresis, fresh requests first, feedback from each batch
alone, and one shared moving average.

These rows are from one to four runs of the chaos scenarios, with 150 nodes on two cores of a loaded machine.

| Option | Result |
| --- | --- |
| A pause between background batches as the only limit | The pause is capped at 3 s, so 12 gateways still offered the whole capacity: `light-overload` had a p50 of 3.2 s, and a delay of 4.5 s after the overload. With no background batch above 500 ms of delay: 0.9 s and 0.8 s. |
| A fixed foreground rate of 60,000 a minute | On a network that serves a sixth of that, the noisy tenant returns to the foreground whenever its bucket drains. The others' slowest request took 2.2 s. |
| Demoting every request of a flow that is being shed | Shedding can start 9 s after an overload does, so the tenant's normal load was demoted after it ended: 1,365 ms instead of under 500 in `test_scheduler`. |
| A quarter of the rate while a backlog and congestion exist | Congestion falls between batches, so it leaked again: a delay of 1.9 s at the 90th percentile. |
| A quarter of the rate while the flow is shed and another tenant is active | **Kept.** 0.96 s at the 90th percentile. |
| The same burst and first background batch at each of 12 gateways | 940 clauses started within a second, and took 6.5 s. The burst now shrinks with the number of gateways, and their backgrounds start in turn. On the model, the other tenants' p99 fell from 2,530 to 1,016 ms. |
| Halving the smallest yielding batch at 3 gateways too | The noisy tenant's goodput fell below the limit of `test_scheduler`. |
| Hedges without a budget while any other gateway responds | A gateway that holds requests looks silent, so clients repeated them with new deadlines: 34 to 1,017 timeouts per run. With a budget unless another gateway answers promptly, and a generator that ends a request at its first attempt's 429: none. |
| A backlog in its tenant's foreground batches, also under congestion | `light-overload` recovered in time in 3 of 5 runs. Without it while another tenant is active: 4 of 4. |

## Shared batches

A trace of bulk work showed pairs of batches, one with 4 interactive requests and one with 64 to 140 bulk
ones. A batch costs about 400 CPU ms before its first request, twice what the scheduler assumed, because
the operator's work per batch equals the nodes'. The model's costs were refitted to that.

These are model runs with one seed: 6,000 quiet requests a minute beside a tenant that offers 450,000.

| Option | Goodput a minute | Quiet p99, ms |
| --- | --- | --- |
| Separate batches | 66,000; 27,000 with 12 gateways | 451; 656 |
| Shared, with a token bucket that gains a window per batch duration | 97,000; 70,000 | 1,104; 1,266 |
| That, and a vote's base time no longer grows with the batch | 96,000; 70,000 | 940; 1,226 |
| A third of the window per batch instead of the bucket, which gave batches of 180 and then of 5 | 91,000; 55,000 | 987; 546 |
| **Kept:** that, a target of one interval instead of 167 ms, and half the gain | 81,000; 57,000 | 526; 522 |

With the full gain, the real background window swung between 1 and 17 ms every 1.7 s. On 4,000 nodes,
96,000 requests a minute from one tenant had a p99 of 565 ms with shared batches. The 7,110 ms of separate
ones came from a slower host, so the gain of this change alone is not known.

A first version had one pacing clock, and steady traffic of one model then starved another model's bulk
work. Reading the code found that, and no test had.

## Invalid signatures

The slow start against 800 bad signers was not a demoted backlog, as first guessed. The verifiers were
searching 23 batches at once, and the verdicts of abandoned commits were discarded. Now they count, and
a bisection derives one half's pairings from the other's. A search of 50 votes takes 12, 19 and 41 ms with
1, 3 and 10 invalid ones, against 11, 27 and 67. The first 5 s had a p99 of 1,787 and 3,150 ms in two
runs, against 2,298 and 3,449 before, so the runs vary by more than the gain.

## Each rule removed alone

The figures are the interactive p99 in ms on the model, with one seed, so differences of a fifth are
noise. The two-core network has 150 nodes and a noisy tenant, and is near its capacity without that tenant.
`tests/executor` passed without each rule, so it protects none of them.

| Without | 110,000 a minute | 30,000, slow and varied nodes | Beside bulk | Two cores | Distant nodes |
| --- | --- | --- | --- | --- | --- |
| Nothing | 1,452 | 420 | 590 | 4,915 | 1,181 |
| The quarter rate of a tenant that is shed | 1,452 | 420 | 590 | 4,915 | 1,181 |
| Closing at twice the target | 1,452 | 420 | 667 | 5,727 | 1,181 |
| No yielding batch above 500 ms | 1,452 | 420 | 590 | 6,224 | 1,181 |
| Rarer background batches | 1,452 | 420 | 616 | 4,915 | 1,181 |
| Their jitter | 1,186 | 456 | 644 | 6,347 | 1,218 |
| Longer intervals under congestion | 1,532 | 509 | 714 | 8,097 | 1,282 |
| A small first background window | 1,452 | 420 | 737 | 5,605 | 1,181 |
| A demoted tenant's inherited window | 1,409 | 420 | 590 | 4,915 | 1,181 |
| A third of the window per batch | 1,452 | 420 | 501 | 5,054 | 1,181 |
| Rising base times | 1,452 | 420 | 590 | 4,915 | 1,181 |
| `timeout_factor` | 1,210 | 468 | 566 | 4,403 | 1,085 |
| The back-off of extensions | 854 | 383 | 713 | 5,582 | 1,124 |
| Longer timeouts while many are missing | 1,099 | 452 | 548 | 6,586 | 1,075 |
| Timing a task from the node's latest vote | 1,416 | 415 | 578 | 6,426 | 1,076 |
| Less redundancy under congestion | 1,277 | 420 | 643 | 5,993 | 1,318 |

Only the inherited window changed nothing, and it is deleted. The quarter rate stays for its result in
`light-overload` above, and the rising base times for a pool that becomes slower, which no column has.
The back-off of extensions and the third of the window are the next candidates: the model is no worse
without them, but no real run has confirmed that. The failure detector's rules were not removed.

## What remains

- An overload's first 2 s are unmeasured. On the two-core network, the bursts that three gateways allow
  delay other tenants by up to 2.5 s.
- A quiet request now waits for its whole batch, and an extension triples that batch's check. Next: more
  redundant checkers for a batch that holds both classes.
- Searches for invalid signatures still share one queue with the workers' claims, so a batch with a bad
  worker commits up to three times. Next: verify claims first.
- Steps from idle to 110,000 and 120,000 a minute leave a backlog of 4 to 5 s, which spoils a 5-minute
  p99. The first full batches take 1.7 s to check. Then each short gap in the arrivals lets the tenant into
  the foreground, so that its own backlog yields. Next: yield to no tenant that was just demoted.
- The executor has 39 named constants and further literals, where the aim was 25.
- On a simulated 500 Mbit/s link with one FIFO queue, the window leaves a third of the link unused, and
  goodput is 5,000 a minute, against 6,000 with separate batches.
