# Activation caches

## Problem

At 747e526 a gateway sent every activation to every checker: 350 kB per answer, or 1.39 Gbit/s at
30,000 requests a minute. On a 1 Gbit/s uplink it certified 52%. The topology and the
current figures are in [docs/caches.md](../docs/caches.md#measurements).

## Options

| Design | Operator's egress per answer | Certified on 400 Mbit/s | Nodes that get a text | Needs |
| --- | --- | --- | --- | --- |
| Direct | 337 kB of payload | 10% | 51 | |
| Checkers recompute from the texts | 91 kB | 91% | About 290 | 3.5 times the executions |
| Relays in the sites | About 25 kB | Not run | As direct, and every relay | A trusted machine on each local network |
| **Caches** | 34 kB | 96% | 57 | Some reachable volunteers, or one nginx |

The alternatives are `experiments/scale_out/{checkers_from_texts,site_relays}.py`, and ran at 3ec66e1.
Site relays ran only under `benchmarks/wide_area.py`, with 300 nodes at 3,000/min on a saturated
machine, where they and the caches both sent 9 to 10 Mbit/s. The relays certified every request there
and the caches 77%. Recomputing cost the nodes less than caches with the shipped model (51 against
65 ms per answer), since small batches are dominated by the cost per task. A transformer's are not.
The node counts are the members asked for segment 0 plus two workers. In every design about 300
nodes see either the text or an activation of it.

## Decisions of 0.2.0

- **A hash names the blob.** The GCM tag is not enough, since a dishonest checker can give the key to
  a cache. For the same reason a volunteer's cache needs no TLS, which would cost a round trip.
- **Volunteers get pushes, and other caches pull.** A push uses the existing node connection. A
  cache states its node's key at its own URL, so no node can divert another cache's pushes.
- **httptools, not aiohttp.** A fetch is one request on an open connection in each of thousands of
  processes. The two were not compared. Even so, a cached task cost a node 2.4 ms against 1.75 ms.
- **The gateway fixes each node's first cache,** and counts only misses of that one. Otherwise the
  dishonest fifth could concentrate their reports on one cache.
- **Echoes measure the uplink.** The age of tasks would depend on their size and on each node's link.
- `gateway/delivery/` has 52 named constants, about 40 of them for caches, downloads and the uplink.
  They were set by reasoning and by the runs below, not by a sweep.

## Steps to 0.2.0

Single runs of 30 to 60 s on 400 Mbit/s with `max_direct_mbit_s = 0`. Each row adds to the one
before, the executor also changed between some, and changes that share a row were not measured alone.

| Change | Certified | What the trace showed |
| --- | --- | --- |
| First version | 20% | When the dishonest turned, direct retries and fallback filled the uplink: 458 kB per answer. That delayed the pushes, which caused more fallback. |
| Both limited by the uplink; distant nodes connect to caches in advance | 39% | 38 kB. A distant vote took 490 ms instead of 730. Batches of 34 needed another round trip, and the congestion window could not grow, since jitter counted as queueing. |
| Batches of 11; a window that grows; caches rest for 150 ms; a longer fetch timeout; larger packets for two sites | 52% | Batches took 650 to 950 ms until the turn. Then exposing 800 silent nodes by direct tasks took over 15 s. |
| A probe at once after a cached timeout | 16% | Slow votes raised the spares, to 88 asked per segment, which slowed the caches further. |
| Spares stop rising at a fifth; larger packets for the third site | 95% | 26 kB. A longer repeat certified 77%: the window fell to its minimum at the turn. One gateway's host took 5 of its 8 cores in that run. |
| Jitter allowed for in echoes; fallback first for a committee whose caches all failed | 96% | Every 429 came within 6 s. |

## Wrong guesses in 0.2.0

- That a late cache is a bad cache. On a saturated machine, timeouts excluded 130 of 133 caches. A
  node now reports its first cache only if another source was faster; 104 of 133 then stayed.
- That caches were overloaded in every bad run. For several, the virtual network of the caches'
  machines was the limit, at about 30,000 packets a second each. It had dropped 9% of their packets.
- That evenly spaced echoes see the queue. With few large batches they fell between the bursts, the
  limit rose to twice a gateway's share, and 18% were certified. They now follow a batch's tasks: 92%.
- That slowing the clocks with libfaketime would make one busy machine suffice. The benchmark hung.

## Model files

Single runs under `benchmarks/wide_area.py` with one site, a 100 Mbit/s uplink and one caller.

| Rollout | Time | Gateway sent | Request p50 before, during |
| --- | --- | --- | --- |
| MiniLM-L6 to 12 nodes, no cache | 74 s | 290 MB | 217, 255 ms |
| BERT-base to 8 nodes that are caches | Transfers ended after 155 s; 7 had loaded it when the run stopped at 170 s | 344 MB: three copies | 232, 263 ms |

## Caches that cannot delay a check

0.2.0 certified 66 to 95% at the peak. The runs below are single ones of 30 or 40 s at 30,000/min, with
60,000-byte packets, on 28 to 40 virtual machines. A run this short has the turn in its p99.

### Where a check's time went

0541fcb with a budget of 0 certified 100% here, at p50 921 and p99 2,194 ms. A check took 718 ms.

| Part, for a checker at 200 ms | p50 | p90 | p97 | p99 |
| --- | --- | --- | --- | --- |
| Direct task, until its vote | 240 | 525 | | |
| Cached task, until its vote | 495 | 741 | 1,025 | 1,379 |
| Of that, the fetch on an open connection (87%) | 252 | 272 | 710 | 839 |
| The fetch on a new connection (13%) | 504 | 663 | 1,159 | 1,460 |

A batch waits for about 90 such checkers, so their p90 to p97 is its mean. The fetch's own round trip
was the largest part, then new connections, and only then the timeout before the second cache.

### Racing against erasure coding

| Design, with requests and the first new executor | Certified | p50 ms | p99 ms | Fetch at 200 ms, p97 |
| --- | --- | --- | --- | --- |
| Racing 2 whole copies | 45% | | | |
| Racing 3, with more spare checkers | 41% | | | |
| **Any 3 of 6 stripes** | 100% | 957 | 2,354 | 292 ms; 323 with one new connection |
| 3 of 6, with those spare checkers | 69% | 7,247 | | |

With streams and every later fix, racing 3 certified 36%, against 100% for 3 of 6.
Racing two costs the bytes of 3 of 6, but fails for 4% of blobs at the turn instead of 1.7%, and one
cache needs three times as long for its checkers. 5 of 8 equalled 3 of 6 on the final design (p99
1,379 and 1,388 ms). Racing is `experiments/scale_out/racing_caches.py`.

| Library, for 29 kB | Encode µs | Decode µs | Remark |
| --- | --- | --- | --- |
| **pyeclib** with ISA-L (BSD) | 7 | 7 | Wheels for Linux on x86-64 and Arm, none for macOS |
| raptorq | 165 | 161 | No wheel for Arm |
| reed-solomon-leopard | 6 | 408 | 8 MB of tables per process |

zfec is under the GPL. pyeclib's C code trusts a stripe's header, so a node generates that itself.

### Steps after that

Each row adds to the one before. Changes that share a row were not measured alone.

| Change | Certified | p50 ms | p99 ms | What the trace showed |
| --- | --- | --- | --- | --- |
| Streams, so that caches send without a request | 87% | 1,412 | | A distant vote took 296 ms instead of 491. A backlog left in batches of 64, and starved behind its own tenant. |
| More spares, and batches of at most 40 | 50% | | | Timeouts excluded caches, every node connected to the replacements, and that load caused more timeouts. |
| Instead: an excluded cache stays in the working set; an incomplete blob is reported only after three timeouts; more machines | 87% | 2,323 | | The near site's third of the uplink was 90% full, half of it with workers' inputs. |
| That, with 300 Mbit/s for the near site (one run only) | 100% | 737 | 4,676 | |
| Both workers through the caches | 90% | 2,703 | | 19 kB per answer, but 150 ms more before the turn. |
| Only the second worker | 96% | 2,194 | | Batches of 200 queued at the caches. |
| Small, paced batches; 128 caches | 94% | 2,331 | | |
| One shared uplink; no cache outside the working set | 81% | 1,937 | | Half of the near caches were idle, and the others dropped packets. |
| A cache's distance from its link; a newer scheduler | **100%** | **612** | **1,388** | |

- **The last fault distorted every row before it, and the comparison above.** A cache that was checked
  before its node had connected kept the time of that check as its distance. All three gateways then
  shared the few that seemed near. Bytes per cache would have shown that an hour sooner.
- **Direct tasks after a cached timeout** filled the uplink at the turn once nothing limited them: 47%
  certified. An honest node always asks the gateway in the end, so silence beyond that is its own
  failure, and needs no direct task to prove it.
- **The echo controller** had done worse than a budget of 0, and was deleted without another run.
  `delivery/` has 15 tuning constants instead of 42, besides the relay's limits.
- **nginx** wakes a request that waits for a pull only every 500 ms. A lock timeout of 100 ms alone
  would repeat a slow pull for every checker, so those requests wait again behind a second lock.
- **Direct batches of one round trip** (`experiments/archive/one_round_trip_batches.patch`) gave p99
  915 ms against 904 on an unlimited uplink, for a quarter more of the operator's CPU. Their mean size
  was 12, so about half still exceeded the initial window.
- **`tcp_slow_start_after_idle=0`** on the operator's machines, with 1,500-byte packets and one run
  each: execution took 282 ms instead of 359, and p50 was 1,020 ms instead of 1,153. Both runs rejected
  requests after the turn, 9% and 4.5%. The installer sets it for the gain in the median.

### The tail on an unlimited uplink

At 1500037, on 40 machines with `tcp_slow_start_after_idle=1`, p99 was 1,522 to 1,805 ms on 400 Mbit/s (1,263 to 1,305 at
65c855f) and 832 to 990 ms without a limit, and 1,500-byte packets certified 95.5%. On 51 other machines with that
setting at 0, 91611ae had 937 ms, 895 ms and 100%. The effects of the machines, the setting and the code are not separated.

Without a limit most seconds had a p99 near 540 ms, but a quarter exceeded 700. That suggested extensions, each of which
costs a distant round trip. The patch, which is kept, divides their accepted probability by the
square of the overlapping batches. These runs of 60 s shared their machines, and all were fully certified.

| Uplink, commit | p99 ms without the patch | With it | Asked per segment |
| --- | --- | --- | --- |
| Unlimited, 91611ae | 895 | 590 | 42.6, and 45.7 with it |
| Unlimited, 652eeec | 931 | 696, 703 | 42.2, and 45.3 |
| 400 Mbit/s, 652eeec | 936, 984, 973 | 863 | 45.9, and 49.7 |

It costs 7% more direct egress. Span 6 (at 652eeec) and 1,500-byte packets (at 91611ae) ran only without it.

### Every cache fails

At 91611ae on 400 Mbit/s, the routes between the volunteers' machines were removed at the peak. The fallbacks of the batches
in flight filled the uplink for 7 s, and 7 of the requests of 6 consecutive seconds were certified. Each gateway then swung between
about 10 and 138 Mbit/s. The first 40 s certified 84 requests a second, of the 177 that the link can carry.
Not tried: abandoning the newest batches when most of their checkers fall back, and charging the window for direct bytes.

## Open

- Goodput is 47% of the link after all caches fail, and was about 70% with none listed. The target is 90%.
- A cache that is always late but within the timeout is never excluded.
- Caches are chosen near the gateway, and the working sets hold 128 at most.
