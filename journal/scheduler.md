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

## What remains

- An overload's first 2 s are unmeasured. On the two-core network, the bursts that three gateways allow
  delay other tenants by up to 2.5 s.
- A step with 800 bad signers has a p99 of 3.4 s in its first seconds, with a mean queue stage of 333 ms.
  The likely cause, not traced, is that the tenant is demoted and its backlog drains slowly.
- Beside 6,000 interactive requests a minute, the background's batches are too small: 10,000 clauses take
  14.9 s with VNNI, where the model predicts 7 s. Next: fit the model's cost per batch to that run, and
  let the background fill the foreground's batches, whose overhead is already paid.
- The executor has about 35 named values and further literals, where the aim was 25. No rule has been
  removed alone to test whether it matters.
- On a simulated 500 Mbit/s link with one FIFO queue, the window leaves over a quarter of the link unused.
