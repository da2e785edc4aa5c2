# Gateway egress

## Problem

A gateway sends each segment's inputs to every checker. At 30,000 requests/min, with about 45
checkers asked per segment, the gateways sent 1.72 Gbit/s: 0.43 MB per answer, paid by the operator.

## Options

All runs use the three-site network of [wide-area.md](wide-area.md) at 30,000/min, with 25 s timed.
The sides of a group ran at the same time on different machines, not alternately. Bytes repeat to
a few percent; a difference of 10% in latency or CPU is within the spread between machines.

| Group | Design | Egress, Mbit/s | p50 ms | p99 ms | CPU ms per answer |
| --- | --- | --- | --- | --- | --- |
| 1 | Plain | 1,717 | 1,377 | 2,134 | 69.6 |
| 1 | Zstandard level 1 | 1,258 | 1,346 | 2,120 | 69.6 |
| 1 | Relays at the volunteers' sites | 237 | 1,507 | 2,509 | 60.7, without those relays |
| 2 | Plain | 1,738 | 1,430 | 2,142 | 63.5 |
| 2 | Zstandard level 1 | 1,271 | not kept | not kept | 62.1 |
| 0 | Plain | 1,692 | 1,331 | 2,408 | 82.8 |
| 0 | Zstandard level 1 | 1,244 | 1,347 | 2,732 | 85.4 |
| 0 | Relays at the volunteers' sites | 257 | 2,194 | 4,028 | 76.1, without those relays |

Groups 0 and 1 ran at 615c68a and 1740030 with drafts of the wide-area scheduling, and with the
experiments as committed in 692a25d. Group 0 still suffered from hedges. Group 2 ran at e8523e6 with
a draft of c2e5106, against `experiments/archive/compression_gateway.patch never`.

### Compression

`experiments/scale_out/activation_entropy.py`, on 2,048 training clauses in batches of 16:

| Input | zstd 1 | zstd 19 | LZMA | Bits per byte | The same, given its position |
| --- | --- | --- | --- | --- | --- |
| Text | 44.6% | 42.2% | 43.8% | | |
| Segment 1 | 69.4% | 69.6% | 68.8% | 5.47 | 5.32 |
| Segment 5 | 74.2% | 74.4% | 72.3% | 5.85 | 5.60 |
| Time per batch of segment 5 | 41 µs | 1.6 ms | 7.2 ms | | |

Level 1 is within about one point of the byte entropy, and a model per position could gain only 2
to 3 more. A task is compressed once for all its recipients.

### Relays at the volunteers' sites

`experiments/scale_out/site_relays.py` moves each gateway's relays to one machine per site, behind
a TLS tunnel, so a task crosses the wide area once per site. It removes 86% of the egress. Against it:

- The bytes are only moved. Each relay machine sent 350 Mbit/s to the site's other machine, which is
  free only if the volunteers share a local network.
- A relay authenticates nodes and holds a gateway's TLS key, so the operator must trust a machine
  at each site.
- The check stage took 449 ms instead of 358 ms, probably because one lost packet delays every task
  behind it in the tunnel.

## Decision

The product compresses every task and claim: 27% less egress at no measurable cost. At first it did so
only for distant nodes, but between 32 machines on one network at 270,000/min, compressing tasks cut
the check stage from 264 to 177 ms, with CPU per answer within 1%. Site relays stay an
experiment, worth finishing for volunteers on a few campuses. Not built: checkers that forward inputs
to each other, which NAT prevents.
