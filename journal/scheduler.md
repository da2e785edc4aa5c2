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

The first five rows were ranked on `benchmarks.executor`, whose figures were not kept. The others are
single runs of the chaos scenarios, with 150 nodes on two AVX2 cores of a loaded machine.

| Option | Result |
| --- | --- |
| Newest first in an overload | Closed-loop clients starve: a retry always overtakes the call that has waited. Replaced by FIFO with CoDel's rule. |
| Dropping from the head only at the deadline | A standing queue as long as the deadline, which outlasts the overload. |
| Two rates with hysteresis for demotion; fresh requests first | Neither kept both a tenant's own interactive requests and its backlog moving. A backlog now shares its tenant's foreground batches. |
| Adjusting the window by each batch's own delay | The background does not see the delay that it causes in the foreground. |
| Only a smoothed delay | It rises after the batches that caused it have ended. The running batches count too. |
| A pause between background batches as the only limit | The pause is capped at 3 s, so 12 gateways still offered the whole capacity: `light-overload` had a p50 of 3.2 s, and a delay of 4.5 s after the overload. With no background batch above 500 ms of delay: 0.9 s and 0.8 s. |
| A fixed foreground rate of 60,000 a minute | On a network that serves a sixth of that, the noisy tenant returns to the foreground whenever its bucket drains. The others' slowest request took 2.2 s, and over 1 s throughout. |
| Demoting every request of a flow that is being shed | Shedding starts up to 9 s after an overload does, so the tenant's normal load was demoted after it ended: 1,365 ms instead of under 500 in `test_scheduler`. |
| A quarter of the rate while a backlog and congestion exist | Congestion falls between batches, so it leaked again: a delay of 1.9 s at the 90th percentile. |
| A quarter of the rate while the flow is shed and another tenant is active | **Kept.** 0.96 s at the 90th percentile. |

## What remains

- An overload's first 2 s are unmeasured. On the two-core network, the bursts that three gateways allow
  delay other tenants by up to 2.5 s.
- A burst of new TLS connections demotes an ordinary tenant, whose backlog then drains slowly.
- The executor has about 35 named values and further literals, where the aim was 25. No rule has been
  removed alone to test whether it matters.
- On a simulated 500 Mbit/s link with one FIFO queue, the window uses about 70% of the link.
