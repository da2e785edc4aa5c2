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

The goal of p99 at 1 s is missed: the six sequential worker stages alone average 916 ms. With
60,000-byte packets, where slow start hardly matters, p50 was about 1.0 s and p99 1.4 s. Only fewer
sequential round trips would close the gap, such as one worker for several segments. That is not built.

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
