# A cheap 429

## Problem

At 11,000 requests a second on a network that certifies about 750, goodput fell to a fifth of that. The frontends took over 2 of the network's 5 cores. A 429 cost them nearly as much as an
answer, and the main process and the archive a lookup. It also took seconds, so an open-loop client opened a connection for nearly every request, which cost as much again.

## Who decides

| Option | Verdict |
| --- | --- |
| The main process pushes the set of full flows | On paper. Whenever a flow has room for a moment, the whole flood passes for a round trip, and that is longest when it hurts most. |
| A pause of the flow after each 429 | On paper. The same, and one 429 would reject retries of bound IDs. |
| Credits from the scheduler | On paper. It must divide them among frontends whose shares of the load change by the second, and it would not cover rate limits. |
| **Each frontend earns credit from its own results** | Chosen. It needs no message and no knowledge of the queue. |

A flow is throttled once the main process has rejected 100 of its calls, and more than 50 a second. It may then forward 1.1 calls for each that ends without a 429, and 50 a second. So a tenth of what
passes is still rejected, which tells the scheduler that the overload lasts. Below that threshold nothing changes. Above it, a retry of a bound ID can get 429, because only the archive knows it from a new ID.

## Where

A 429 from a handler still costs a task, a request, a response and the connection budget. aiohttp now parses the request as before, and the connection answers it before waking the task that starts handlers.
That needs four more private attributes of aiohttp, and applies only to a complete, valid `POST /v1/requests` on an idle HTTP/1.1 connection. Every other call meets the same throttle in its handler.

**A wrong turn.** The first version only looked at the credit there, and left the charge to the handler. It passed its tests and gained nothing: goodput was 181 a second, and under 5% of the 429s took the short path.
A loaded frontend parses hundreds of requests before any handler starts, and all of them saw the same unspent credit. The test now sends a burst.

## Results

One frontend without sockets, `python -m benchmarks.frontend rejections`, on a busy Ice Lake core: 190 µs before, 56 to 65 µs after. An answer takes 200 to 280 µs there.

Real processes on one AMD EPYC machine: 20 nodes and the operator on 5 cores, and Poisson arrivals over plain HTTP from 3 others. Each phase is counted from its tenth second. Both versions had the
scheduler's window by Little's law, and they alternated.

| | Without the throttle | With it |
| --- | --- | --- |
| Goodput a second at 2,000 offered | 699, 636, 863 | 807, 868, 853 |
| At 11,000 offered | 153, 173, 215 | **788, 818, 794** |
| Its share of the first row | 22%, 27%, 25% | 98%, 94%, 93% |
| Requests without any response in 20 s | 49,487, 10,148, 769 | 0 |
| A 429, p50 | 2.5, 3.1, 0.8 s | 2, 3, 5 ms |
| A 429, p99 | 12, 15, 12 s | 0.26, 1.5, 2.5 s |
| The frontends' cores | 1.8 to 2.3 | 1.2 to 1.3 |

The first row is itself an overload, in which the frontends take about a core. No request was refused.

**A slower machine misses the 70%.** One later run on 8 Ice Lake cores with busy neighbors gave 573 against 915 a second, which is 63%, and 429s at a p50 of 70 ms and a p99 of 10 s. It needed 20 s to work off
the requests and connections of the first seconds, and then reached 75%.

**What stands in the way of 200 ms at p99** is the requests that are admitted and shed later: about 1% in the steady state, and those of the first seconds.

## The start of an overload

An overload was recognized after a quarter of the deadline, and the queue was then shed. So 2.5 s of arrivals got a late 429. At ten times the capacity, the queue holds a whole deadline's work after 1.1 s, and
a late 429 is avoidable only if the gateway decides by then.

| Simulated: 20 nodes on 8 cores, 429s after over 200 ms | From a full load to 9 times it | From idle to 10 times |
| --- | --- | --- |
| Before | 32,201 | 37,688 |
| After 1/16 of the deadline, at a load above a half, and nothing is shed before a deadline is missed | 15,137 | 18,681 |
| A running batch beyond its target replaces the load, which is known only at a batch's end | 10,708 | 11,851 |
| The overload's clock advances without admissions. It had expired after 3 s of rejecting everything. | 1,350 | 8,709 |
| **A third of the deadline as the threshold instead of half, and what has waited half of it is shed** | 1,668 | 7,548 |

Shedding nothing failed `test_recovery_from_overload_takes_under_5_seconds`: the admitted queue outlasted the overload. Without an allowance for round trips, `wide-area-peak` from idle rejected 12% of a load that it can carry.
The cost is that admitted requests wait up to half of their deadline instead of a quarter, and that new ones are rejected meanwhile.

One real run each, with 20 nodes on 5 Zen 5 cores and 11,000 requests a second for 40 s, gave 71% of the capacity before and 74% after, without a refusal. Afterward, 1.1% of the 429s took over 2 s, and their median was 24 ms.
**But 17% took over 200 ms,** spread over the whole run. Those never enter the queue. I suspect that the frontends or the generator waited for cores, and did not measure that.

**This rule was reverted.** The reproduction `bad_signature_rejections` offers 150 requests a second to 800 nodes, a fifth of which send invalid signatures, so the first batches take seconds. With the rule, two of three runs on busy cores rejected 4% of that load,
after queues of only 2 s. Rejecting a load that can be served is worse than a late 429, and the rule had not reached 200 ms. The revert is no full fix: one of three runs with the earlier rule rejected 17%, while the machine's load average was over 130.
718f967 rejected nothing in two runs, at twice the latency. The window's rate is a poor estimate of the capacity while faults slow its first batches.

## The Python client

After a 429 it tried every other gateway at once, and again after each `Retry-After`. With 13 gateways that is 13 calls a second, on 13 connections. It now tries one other, and then one per wait.
That was changed from reading the code, and is only tested in virtual time.
