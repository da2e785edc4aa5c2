# Scaling over machines

## Problem

The goal was 300,000 answers a minute on 32 machines with 10,000 nodes, at 80% of linear. Two limits
were expected: every node connects to every gateway, and every replica replays every request. The
current figures are in [the manual](../docs/performance-distributed.md).

## Following the bottleneck

**Closed connections.** At cd0bc70 a short stall, as when the dishonest nodes turn, made clients
hedge. The losing attempt's connection was closed, and new TLS handshakes caused the next stall.
Since 2c52a6b that attempt may finish and keep its connection.

| Machines, rate | Before: certified, p50, p99 | After |
| --- | --- | --- |
| 16, 60,000/min | 100%, 533 ms, 2,075 ms | 100%, 272 ms, 641 ms |
| 32, 100,000/min | 91%, 2,490 ms, ∞ | 100%, 353 ms, 1,233 ms |

This overstates the change: the earlier runs timed 10 s around the turn, and the later ones 300 s.
The later runs' worst seconds had a p99 of 1,388 and 2,743 ms.

**The gateway's event loop.** At 32 machines and 100,000/min, each of 12 gateways serves only 139
requests and 4 batches a second, yet its loop uses 0.65 to 0.90 cores. On 8 machines a gateway served
333 requests a second with 0.68. In one profile, 25% of the samples were in following the beacon and
applying rounds, 11% in RocksDB calls, and 25% in the event loop and system calls. No other function stood out.
Offered 240,000/min for 10 s at cd0bc70, the network certified 180,000/min with a p50 of 8 s.

Eight gateways with larger batches cut CPU per answer from 33 to 23 ms, but at 110,000/min the check
stage doubled to 232 ms and p99 rose to 1.8 s. The four gateway machines dropped were among the slowest.

That pointed to sharding the log, which was a wrong guess: most of the loop's load was per wake-up,
not per request, and the real limits were the ones below.

## From 100,000 to 300,000 a minute

All rows are single runs on the same 32 machines, with 12 gateways, over 10,000 nodes and the `mixed`
strategy. Each includes the dishonest nodes' turn, so a short run's p99 is worse than a long one's.
Rows are cumulative, except those marked as dropped. They were not alternated.

| Change | Rate | Timed s | Certified | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- |
| None (db3eda7) | 150,000 | 25 | 60.5% | 4,994 | ∞ |
| CUBIC on the hosts instead of BBR; dropped | 150,000 | 25 | 64.5% | 4,246 | ∞ |
| **HTTPS in child processes**, 48 batches a second instead of 36 | 200,000 | 25 | 99.96% | 580 | 2,341 |
| One signer per machine | 270,000 | 36 | 98.7% | 657 | ∞ |
| `malloc` keeps freed memory; dropped | 270,000 | 36 | 99.2% | 676 | 3,344 |
| **Compressed tasks** (absent from the next two rows) | 270,000 | 36 | 99.96% | 542 | 1,930 |
| A cheaper [ledger](replicas.md), [TLS](connections.md) and [log client](log-access.md), together | 270,000 | 36 | 100% | 538 | 1,982 |
| Clients choose the gateway with the fewest calls in progress | 270,000 | 36 | 100% | 543 | 1,693 |
| Compression again; 160 nodes on each gateway's machine | 300,000 | 36 | 100% | 478 | 1,919 |
| 72 batches a second, and a larger window | 300,000 | 36 | 100% | 403 | 1,872 |
| 60 batches a second; 27 load generators instead of 12, dropped | 300,000 | 36 | 99.99% | 467 | 2,250 |
| **Bans and eviction proofs paced for the whole network** | 300,000 | 36 | 100% | 439 | 1,195 |
| The choice of gateway also weighted by latency; dropped | 300,000 | 36 | 100% | 452 | 1,170 |
| None | 300,000 | 300 | 100% | 454 | 1,128 |
| No nodes on the gateways' machines | 300,000 | 60 | 100% | 418 | 938 |
| **One job recovers up to 8 beacon signatures** | 300,000 | 60 | 100% | 415 | 850 |
| None that affects this load (7012317) | 300,000 | 300 | 100% | 401 | 724 |

- **Handshakes.** Any rise in latency makes an open-loop client open connections. OpenSSL then took
  60% of a gateway's loop, which raised latency further. The same run certified 200,000/min once its
  connections were open. Two child processes now terminate TLS and forward to a Unix socket. The
  relays were not used for this, because handshakes would have delayed tasks instead.
- **Unequal gateways.** The same load took 0.39 to 1.02 cores on different machines, and round-robin
  overloaded the slowest. Weighting by latency as well made no measurable difference; it is
  `experiments/archive/latency_weighted_balancer.patch`, against 53f3a3c.
- **The turn.** Sanctions were paced per gateway, and each ban cut a round. Twelve gateways thus caused
  299 rounds in one second, and draw and settle each took over 400 ms. They now peak near 120 ms.
- **The beacon.** A replica needed one job and one loop iteration per round, at 122 rounds a second.
  Recovering the waiting rounds together cut the mean draw from 45 to 37 ms.
- **More gateways lose.** Under `withhold`, 18 gateways at the same batch rate gave p99 1,724 ms against
  1,188 for 12. Requests wait longer for a batch, and each gateway adds its own replay of the log.

The next limit is again the gateway's loop, at 0.6 to 0.9 cores, of which about a third applies other
gateways' rounds. Not built: the ledger in its own process, and request keys sharded over several logs.

## The recheck after the batch slots

All rows are 32 machines at 330,000/min under `withhold`, with the same settings. The last three used the
same machines. Two runs were stopped early to save machine time, so their figures are the gateways'
counters and their answers were not verified.

| Commit | Timed s | Result | Asked per segment |
| --- | --- | --- | --- |
| Before the slots | 300 | 100% certified, p50 434 ms, p99 939 ms | |
| 3c8b91d | 300 | **25.3% certified**; 8,218 suspensions of honest nodes; no wrong answer | 315 |
| ee9d89a's source, with the saturation allowance restored | Stopped | 3,000 to 3,500 of 5,500 requests a second, 35 to 40 s after the turn | 126 to 138 |
| 7b849cf, as a control | Stopped | 5,500 a second with a mean of 420 to 460 ms, 16 to 28 s after the turn | 45 |
| 1136ea1, also without shared silence | 300 | 100% certified, p50 475 ms, **p99 1,174 ms** | 46 |

At 3c8b91d, p50 was 320 to 430 ms until the turn, and 3.2 s two seconds after it, when egress had doubled. Mass
suspensions followed 8 s after the turn, and the serving nodes fell from 10,015 to 5,015 within 43 s.
The network stayed there for the rest of the run. The first guess, the allowance, was at most a part of the
cause; [scheduling](scheduling.md#what-many-gateways-showed) has the trials that found shared silence.

1136ea1 still misses the 1 s limit. Its p99 exceeded 1 s in 42 of the 300 seconds: 11 in a row from the
turn, and the others scattered. It started 70 batches a second, against the control's 62 and a setting of 60.
Every gateway thus applied about 415 rounds a second instead of 375, and used 0.81 to 0.97 cores. A lower
`batches_per_second` was not tried. The control has no p99, so the effects of the code and of the machines are not
separated.

With distant volunteers under `delay`, 3c8b91d certified all 149,459 requests. The 1,500-byte limit was
set on each machine's routes. Against the earlier run, p50 fell from 589 to 481 ms and p99 from 940 to 886 ms, while
egress rose from 1.27 to 1.59 Gbit/s. This was not repeated at 1136ea1.

## 450,000 a minute with default settings

Release 0.2.0 sustained 90,000 a minute on 8 machines, and had a p99 of 1,041 ms at 250,000 on 32. With failure reports and the
new scheduler, these single runs under `withhold` were all fully certified. Their machines had VNNI and were not those of 0.2.0.

| Machines | Commit, change | Rate | Timed s | p50 ms | p99 ms | Mean queue, check ms |
| --- | --- | --- | --- | --- | --- | --- |
| 8 | 292de10 | 110,000 | 40 | 361 | 2,002 | 78, 101 |
| 8 | 91611ae, gateways on other machines | 120,000 | 300 | 352 | 745 | 54, 115 |
| 8 | 652eeec | 132,000 | 300 | 306 | 646 | 60, 84 |
| 32 | 292de10, up to 640 nodes per machine | 450,000 | 35 | 467 | 1,491 | 142, 153 |
| 32 | 91611ae, up to 505; two servers moved | 450,000 | 300 | 427 | 796 | 142, 98 |
| 32 | That, with batches 135 instead of 232 ms apart | 450,000 | 45 | 374 | 920 | 80, 98 |

- In the first run, one gateway's host took 3 of its 8 cores. A short run also has the turn in its p99.
- **Pacing is the largest stage** with 15 gateways. The shorter interval saved 60 ms there, but cost 30 ms in the draw and the
  settlement, and raised the operator's CPU time from 3.0 to 3.6 ms. The next step is to cap the interval at 125 ms, which
  changes nothing up to 4 gateways. It needs a run of `light-overload` first.
- **Every replica still applies every request.** At 600,000 a minute a ledger gateway's loop used 0.56 to 0.70 cores: 33% of its
  samples applied rounds, and 11% built answers. A signer's used 0.48 to 0.67: 42% applied entries, and 16% resolved
  committees. Moving the answers to the light gateways would thus leave the signers as an equal limit.
- A light gateway's loop used about 0.5 cores, of which compressing tasks was 9%.
- The 5-minute run and the failover were repeated on 32 machines at 652eeec, but their reports were lost unread.

## Measured commits

In [the manual](../docs/performance-distributed.md), the first rate and the site failures and upgrades are of 652eeec.
The other rates and the failover are of 91611ae.

## Alternatives

Each pair ran alternately on the same 8 machines at 2c52a6b, with 2,560 nodes at 40,000/min. Only
15 s were timed, including the dishonest nodes' turn, so tails are worse than over 5 minutes.

### Replay: signers' verdicts, or own verification

`experiments/archive/verifying_gateway.patch` checks every entry's signatures, as a signer does.
Values are for three pairs, the last on other machines.

| Gateway | p50 ms | p99 ms | Its verifiers' CPU ms per answer |
| --- | --- | --- | --- |
| Applies the signers' verdicts | 248, 227, 312 | 986, 1,052, 1,448 | 1.29, 1.35, 1.36 |
| Verifies every entry | 257, 255, 356 | 1,440, 1,445, 1,832 | 2.49, 2.44, 2.46 |

All were fully certified. Verification costs 0.4 ms per answer for *each* gateway, and proves
nothing more, because one of three agreeing signers is honest. The product applies verdicts.

### Connections: one relay process, or three

Only two pairs ran, on different machines.

| `relay_count` | Time until all nodes serve | Certified | p50 ms | Relays' CPU ms per answer |
| --- | --- | --- | --- | --- |
| 3 | 13.8 s, 18.1 s | 100%, 81% | 332, 1,413 | 1.80, 2.47 |
| 1 | 23.9 s, 26.1 s | 97%, 87% | 506, 1,544 | 1.34, 1.55 |

A further run with 3 relays certified 97%, so the certified shares show no difference. One relay
uses less CPU, but three admit the pool 8 to 10 s sooner, which also matters after a gateway's
restart. The default stays 3.

## Deployment

Following the operator's guide on separate machines found two faults, both fixed in the guide. A
power cut two minutes after installation left `config.toml` and `gateway.secret` empty, because
nothing had synced them. And a Python below root's home directory is unreadable for the service's user.
