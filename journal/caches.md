# Activation caches

## Problem

At 747e526 a gateway sent every activation to every checker: 350 kB per answer, or 1.39 Gbit/s at
30,000 requests a minute. On a 1 Gbit/s uplink it certified 52%. The setup of the runs below and the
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

## Decisions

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

## Steps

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

## Wrong guesses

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

## Open

- Admission rejects requests for about 6 s when a fifth of the nodes and caches fail together.
- With an unlimited uplink, 747e526 had a p99 of 830 ms and rejected nothing. It was not repeated on
  these machines, so the executor's part in the worse figures is not separated from their network's.
- Without caches on a small uplink, the congestion window reaches only about 40% of the link's capacity.
- A cache that is late but still first is never excluded.
- Caches are chosen near the gateway. One near each checker would save distant nodes a round trip.
- At span 6, workers still return all six outputs, although checkers need only the texts.
