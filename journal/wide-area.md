# Distant volunteers

## Problem

The scheduler and the client were tuned on loopback. With 4,002 to 4,005 nodes in three sites, 80 ms
and 0.5% loss from six gateways, and 1,500-byte packets, the first run at 30,000/min certified
**no request in time**, while four fifths of the cores were idle.

A batch makes 7 round trips, so 0.62 s is about the floor. But a connection carries a task only every
2 s, and its congestion window stayed at 15 to 40 packets in most samples. Beyond about 9 requests,
each of a batch's 11 transfers costs further round trips.

## Steps

Each row adds to the one before. These are single runs, under the standard fault mix.

| Change | Rate | Timed s | Certified | p99 ms | Extra attempts |
| --- | --- | --- | --- | --- | --- |
| None (7a82e65) | 6,000 | 20 | 100% | 3,311 | |
| | 30,000 | 20 | 0% | ∞ | 75,622 |
| 16 partial batches in flight instead of 3 | 6,000 | 15 | 100% | 1,552 | |
| | 30,000 | 15 | 11% | ∞ | 45,353 |
| Batches limited by distance, and a hedge budget | 30,000 | 25 | 52% | ∞ | 27,951 |
| The same again (a setting that had no effect differed) | 30,000 | 25 | 100% | 2,408 | 3,698 |
| No hedge before 3 times the fastest call; a higher batch limit; Debian's Python | 30,000 | 25 | 100% | 2,134 | 239 |
| The same for 5 minutes (d48b6eb) | 30,000 | 300 | **58%** | ∞ | 86,646 |
| Pacing, additive window, tolerance of loss, compression (0d5e878) | 30,000 | 300 | 100% | 2,133 | 333 |

Changes that share a row were not measured alone. Four feedback loops were found:

1. **Batch growth.** With 3 partial batches in flight, slow batches made the next ones larger and so
   slower, until the window halved down to 8 requests.
2. **Hedges.** Every call outlasted the hedge delay. Each hedge closed a connection, and the new TLS
   handshakes saturated the gateways' loops.
3. **Blame for loss.** One retransmission made an honest node late. Avoiding it enlarged quorums,
   which added traffic and loss. The 58% run suspended 1,786 honest nodes; the last one 79.
4. **Bursts.** As evictions shrank the roster, egress per gateway rose from 220 to over 400 Mbit/s,
   about all that these machines' virtual network carries. The 25 s runs ended before that.

Wrong turns: CUBIC in place of BBR did not help in one run (98.5% certified, p50 2.4 s). Estimating
distance from the fastest committee mistook a slow machine for a distant one, and was replaced by
the kernel's minimum round trip.

That missed the goal of p99 at 1 s: the six sequential worker stages alone averaged 916 ms. With
60,000-byte packets, where slow start hardly matters, p50 was about 1.0 s and p99 1.4 s.

## Fewer round trips

`benchmarks/wide_area.py` delays and drops the kernel's own TCP packets in a TUN device, because the
kernel at hand had no netem. A real 200-node cluster behind it took 956 ms to execute, close to the
916 ms above. The runs below use `experiments/archive/one_gateway.patch`: one scheduler with a sixth
of 30,000/min and 4,000 **modeled** nodes on real connections, 5% of them paused. They are single runs
of 20 to 120 s under `chrt -f 1`; without that, waiting for a core added 160 to 580 ms to p50.

| Variant, without dishonest nodes | p50 ms | p99 ms | Execute ms | Check ms | Asked |
| --- | --- | --- | --- | --- | --- |
| Before (efc00d2) | 1,855 | 2,502 | 1,237 | 442 | 37 |
| One round trip per transfer (10da648) | 847 | 1,029 | 539 | 201 | 43 |
| That, with BBR instead of CUBIC | 1,038 | 1,210 | 752 | 168 | 43 |
| That, with batches of 19 instead of 11 | 1,680 | 2,154 | 1,049 | 430 | 37 |
| That, with uncompressed claims | 1,235 | 1,419 | 913 | 202 | 43 |
| That, with 2 workers instead of 4 | 893 | 1,192 | 588 | 204 | 43 |
| That, with spare checkers for absence only, not always 5 | 913 | 1,129 | 531 | 273 | 36 |
| That, with batches of 7 | 823 | 1,060 | 550 | 169 | 44 |

| Variant, a fifth following the six strategies | p50 ms | p99 ms | Execute ms | Check ms | Asked |
| --- | --- | --- | --- | --- | --- |
| 10da648 | 896 | 1,250 | 556 | 244 | 49 |
| That, with 6 workers and 8 spare checkers | 897 | 1,120 | 569 | 222 | 56 |
| Parallel workers (8c7a823); a draft gave 450 and 828 | **460** | **739** | 124 | 234 | 49 |
| That draft, with spare checkers for absence only | 545 | 942 | 114 | 322 | 43 |

- **Slow start was only a part of it.** BBR paces even a message that fits the window: 13 kB took
  60 ms one way, against 41 ms with CUBIC. Selecting CUBIC after the connection exists gave 56 ms.
- **Eleven requests** are the most whose compressed activations fit the initial window of 10 packets.
  At 30,000/min that takes 45 batches a second instead of 27, and so more signatures.
- **Seven round trips left no margin** below 1 s. The worker of segment k now gets the texts and runs
  segments 0 to k, but returns and signs only the last. Four workers per segment then run 84
  executions per request instead of 24, beside about 290 by checkers. This relies on every node
  holding the whole model, as random committees already do.
- Not built: a pool of warm worker connections, because 0.5% loss holds a window near 17 packets by
  calculation; and one worker that returns all six outputs, which needs about four round trips.

## A site is cut off

The site has a third of the nodes, 1 of 3 log members, 2 of 5 signers and 2 of 8 gateways. It is cut
off for 40 s at 30,000/min. No run violated a promise.

| Commit | Packet bytes | Certified during the cut | After the site's return | Honest nodes suspended |
| --- | --- | --- | --- | --- |
| 0d5e878 | 1,500 | falls to almost none | still almost none after 68 s | 3,173 |
| draft of c2e5106 | 1,500 | 41% | all certified after 38 s | 2,793 |
| cd0bc70 | 60,000 | 58% | 54% after 40 to 59 s | 2,885 |
| baa1f38 | 60,000 | 73% | all certified after 9 s | not counted |

An earlier attempt at d48b6eb, with 6 gateways, collapsed before its cut. The last run lost a further
gateway's machine, so only the promise checker's share of its replies was verified. It was not
repeated with 1,500-byte packets.

- The first run never recovered. The likely cause was that earliest-deadline-first gave the minimal
  window to requests about to expire, whose abandoned batches kept the window minimal. A backlog now
  skips them. Penalties are also reset when more responsive nodes are late than can be dishonest.
- In the next two, the roster *fell* when the site returned. Its two gateways confirmed each other's
  stale absence reports, and suspended the healthy two thirds. A gateway that has seen no round for
  10 s now reports nobody until 25 s after the next one.

### The uplink was the limit

In the one-gateway model, a third of the nodes stop replying. With the link limited to 450 Mbit/s it
reproduces the measured p50 of 5.5 s. Each row is one run, from 4 s before the silence to 16 or 20 s
after its start. The model's gateway suspends alone, and its log does not fail over.

| Variant | p50 ms | p99 ms | Most asked, mean over 2 s | Paused nodes suspended |
| --- | --- | --- | --- | --- |
| Before (efc00d2) | 5,530 | ∞ | 119 | 4 |
| Small batches, early reports, and first asks widened by a fast absence estimate | 4,738 | ∞ | 172 | 67 |
| Also skipping a node from its first timeout | 2,748 | 6,481 | 148 | 38 |
| Also timing an extension by its own median, plus half a round trip | 2,047 | 5,127 | 134 | 45 |
| Also **without** the widened first asks | 1,439 | 2,296 | 88 | 37 |
| 10da648, with somewhat later reports | 1,467 | 2,318 | 94 | 31 |
| That, without early reports | 1,975 | 3,337 | 92 | 0 |
| That, skipping a node only once it is overdue | 2,296 | 5,812 | 113 | 32 |
| That, with parallel workers | 819 | 3,575 | 103 | 26 |

Wrong guess: that a fast estimate would now win. A gateway finds most silent nodes within 3 s, and the
estimate then counts them a second time. The surplus tasks queue on the uplink, and late votes cause
further extensions. [Scheduling](scheduling.md) describes the early reports.

### On separate machines, the volunteers' CPU was the limit

Each row is one 40 s cut at 30,000/min with 1,500-byte packets, and none violated a promise.

| Commit | Volunteer machines | Gateways | Not certified | Surviving volunteer machines during the cut |
| --- | --- | --- | --- | --- |
| Draft of 30ddc22 | 6 | 8 | 8,583 of 74,896 | 7.3 of 8 cores busy |
| fb08508, without CUBIC on the API port | 12 | 10 | 0 of 75,382 | Not sampled; at most 3.5 over the run |
| 7012317 | 12 | 10 | 0 of 74,834 | Not sampled; at most 3.7 over the run |

A roster of 2,200 still has to tolerate 801 dishonest nodes, so quorums grow while a third of the
machines is gone. The second row changed both machine counts, so their effects are not separated.
The first run also showed that CUBIC on the API port made a log export over the lossy link take
minutes. Only the node port selects it now.

### Real processes: small batches cost CPU

```sh
python -m benchmarks.wide_area --processes 3 --partition 80 110 -- venire bench --nodes 1500 \
    --rate 12000 --duration 115 --warm-up 8 --set scheduling.batches_per_second=13.5 --timeline
```

This cuts off a third of the nodes for 30 s, or about 6,000 requests, under the standard fault mix. It
ran on 18 cores of a busy machine, which the cut saturates. The last two runs lasted 92 s. The ranges
are those of sampled seconds between the dishonest nodes' eviction and the cut.

| Variant, one run each | p50 ms | p99 ms | Not certified in the whole run |
| --- | --- | --- | --- |
| Before | 1,350 to 1,620 | 1,770 to 2,260 | 62 |
| One round trip per transfer | 980 to 1,140 | 1,140 to 1,430 | 525 |
| Also parallel workers | 540 to 650 | 770 to 1,020 | 524 |
| Also the normal batch rate while nodes are saturated | | | 177 |
| Also partial batches in flight for 10 round trips, not 20 | 500 to 630 | 760 to 900 | **0** |

The model has no CPU limit, and so hid that regression. In the last run, p50 was 2 to 3.7 s during the
cut and below 1 s about 8 s after it. The dishonest nodes' turn still raises p99 to 1.7 s for seconds.
With the last two changes, the model's site loss has a p50 of 708 ms and a p99 of 2,192 ms.
