# The new scheduler at a distance

## Problem

The scheduler was rebuilt in the simulator and on one site. The simulator has distances but no caches, and predicted a p99 of 0.9 s. The first run on the three sites of docs/caches.md certified **20%** of 30,000 requests a minute, where 718f967 certified 99.3%.

The runs had 4,000 nodes on 25 Zen 4 machines, 400 caches, and three gateways with 133 Mbit/s each. That cap also applied to a gateway's traffic to the log and the clients, so it is stricter than the one of 718f967's published runs.
The hosts were very busy: they took 45 to 81 of 248 cores, and in the first four rows 55 to 60% of one gateway's machine. No row can therefore show a p99 of 1 s. Each is one run of 25 to 60 s, and no answer was wrong.

## Steps

| Version | Certified, % | p50, p99 ms | Tasks per committee | Honest running members excluded | Egress per answer |
| --- | --- | --- | --- | --- | --- |
| 718f967 | 99.3 | 741, 6,856 | 53 | Not reported | |
| 70fd7a0, twice | **19.9, 18.5** | Rejected | 79, 65 | 492 | 505, 667 kB |
| Busy caches queue their tasks | 92.4 | 1,321, rejected | 76 | 377 | 35 kB |
| Also: late votes lengthen the timeouts of cached tasks without congestion | 99.7 | 1,068, 7,940 | 64 | 357 | 40 kB |
| Also: a cached task's delay does not count against its node | 100 | 1,079, 2,904 | 59 | 22 | 30 kB |

**The collapse.** A task went directly when its caches had a queue of over 300 ms, so that a free uplink would not idle. One direct task has the bytes of about ten cached ones. After a burst, the gateways offered up to 1,800 Mbit/s to their 133,
which delayed the stripes, caused timeouts and extensions, and so filled the caches further. It never recovered. I first blamed the circuit breaker, but the logs show that it opened 9 s after the collapse, on one gateway, for 2 s.
The rule is deleted. An operator with a free uplink sets `max_direct_mbit_s`, as the manual always said.

**The larger committees.** The new load discounts round trips, so it reads about zero at a distance, and timeouts no longer grew with late votes. Balancing also blamed nodes for their caches' queues. Each exclusion and each skip adds checkers, which the same caches must serve.

**It is still worse than it should be.** The final code, 91a24a3, ran for 60 s on other machines, of which the hosts took 28 cores. It certified everything, at a p50 of 838 and a p99 of 3,650 ms, with **69** tasks per committee, of which 12.4 were skipped.
So 59 was a lucky run, or its busier hosts lengthened the timeouts. The gateways still ask a third more members than 718f967 did. I suspect the redundancy that follows from spurious timeouts, and did not trace it. The simulator needs caches before anyone tunes this further.

## The published figures of 0.4.0

These had 45 volunteers' machines of 4 cores, quieter hosts, and a cap only on the traffic to volunteers, with a queue of 200 ms.

Commas separate runs. Egress is all that the gateways' machines sent, with headers and the traffic to
signers and the log. Requests that were not certified got 429.

| Uplink, Mbit/s | Span | Packet bytes | Delivery | Egress per answer | Certified | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 400 | 1 | 60,000 | Caches | 36 kB | 100% each | 528, 534, 530 | 936, 984, 973 |
| 150 | 6 | 60,000 | Caches | 11 kB | 100% each | 396, 397, 418 | 749, 716, 733 |
| Unlimited | 1 | 60,000 | No caches | About 300 kB | 100% each | | 590, 696, 703 |
| 400 | 1 | 1,500 | Caches | 38 kB | 100% | 608 | 1,163 |

The p99 meets its targets of 1,500 ms on 400 Mbit/s, 1,000 ms at span 6 and 830 ms on an unlimited uplink. The
limited rows ask about 4 fewer redundant checkers per committee than the default; with the default, one
run on 400 Mbit/s had a p99 of 863 ms. The [journal](caches.md#the-tail-on-an-unlimited-uplink) names the commits.
Of the first row's egress, 26 kB are messages to nodes. With 1,500-byte packets, execution takes 90 ms longer.

## Lesson

The rule had a unit test and a plausible reason, and no run on the kind of network that it changed. A fallback that costs more than the path it relieves needs a budget.
