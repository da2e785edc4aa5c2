# The gateways' work per request

## Problem

On 36 machines, a ledger gateway's loop was full at about 740,000 answers a minute. Beside the peak, the gateways answered only
1,500 lookups a second.

## Method

A sampling profile of real processes on a shared machine was of little use: preemption put most samples on socket writes.
`benchmarks.gateway_cpu` runs the production code in the simulator with a real RocksDB, and charges each callback's CPU time to
its process. It has one ledger gateway, which is the only source of one light gateway, and batches of 180 to 240. All figures in µs are CPU time on an
Ice Lake core whose neighbors were busy, from one or two runs each. Totals vary by about 20%, so the small changes were timed around their own function.

## What each change gains alone

| Change | Where | µs per answer before | After |
| --- | --- | --- | --- |
| The origin answers from its own batch | Source of a light gateway, single calls | 141 | 46 |
| | The same, bulk calls | 176 | 53 |
| | The light gateway with its frontend and relays, single calls | 447 | 437 |
| | A ledger gateway as the origin, with its children | 395 | 358 |
| No lookups in the feed for an entry that uses all its items | Archive; single and bulk | 4.6; 6.8 | 2.1; 4.1 |
| Usage by tenant mask | Archive | 3.7; 3.0 | 2.1; 1.7 |
| No takeover record for a closed `Accept`, and progress from the round's runs | Archive | 0.7; 2.3 | 0.2; **4.1** |
| No tree per output leaf | Origin | 6.3; 7.1 | 4.1; 4.4 |
| A batch's evidence once per frontend, over a real socket, batches of 20 | Main; frontend | 10.4; 18.6 | 8.7; 15.4 |
| One timer for requests that expire together, on uvloop | Origin; single calls and calls of 250 | 2.7; 3.5 | **3.8**; 1.1 |
| A cache of answers, and one check for erasure instead of three | Zipf lookups of 100,000 answers (`benchmarks.lookups`) | 503 | 215 |

Takeover became dearer for bulk calls. It now reads two rows per round. The old sample of keys looked cheap because the feed had already
paid for expanding the round's outcomes, which nothing does any more. The sum of the two fell.

## With real processes

`benchmarks.archive` ran on one AMD EPYC machine of 32 cores, three times for each version in alternation. The new version also has the ledger's and the nodes'
changes of the same time, so these are not the gains of this entry alone. The load checks each lookup's status and text, but verifies no certificate.

| Load | 0.4.0 | New |
| --- | --- | --- |
| Bulk calls through 6 light gateways, 12 nodes, span 6, 8 s: µs per answer of a ledger gateway's loop | 104, 107, 114 | 71, 74, 80 |
| Its answers a minute, closed loop; the ledger gateways' loops were under half full | 241,000 to 272,000 | 279,000 to 324,000 |
| Zipf lookups of 100,000 answers beside the peak, 512 nodes, 6 s each from a cold cache: answered at 1,000 a second | 70 to 87% | 100%, p99 76 to 82 ms |
| At 2,000 | 53 to 81% | 100%, p99 36, 61 and 1,659 ms |
| At 3,000 | 63 to 75% | 52, 84 and 100% |
| At 4,000 | 50 to 55% | 68 to 71% |

So lookups miss the aim of 5,000 a second. The loops were at about 0.7 cores, of which the peak takes most, and a lookup that misses the cache costs most of a millisecond.
Past the limit, lookups queue instead of being rejected. The clients then time out and reconnect, and submissions suffer too, in both versions: 79 to 99% were answered at 4,000.
The next steps are a quick 429 for a standing queue of reads, and cold reads in other processes.

## The origin's own answers

Serving the light gateway's answers was two thirds of its source's work: three RocksDB reads, an HMAC, a decryption, three paths, and 4 kB over TLS.
The origin already has all of it except the outcome's path, and cannot know of erasures.

| Option | Verdict |
| --- | --- |
| The origin assumes that its `Settle` is alone in its round, and compares the root | Needs no message, but fails when rounds are shared, which is when the source is busiest. It also misses an erasure. |
| The source sends a path and a verdict per request | Still work per request at the source. |
| **The source sends the round's outcome leaves, unless the `Settle` dropped an item** | Chosen: one row and one copy per batch. A dropped item is a duplicate or an erasure, and that whole batch takes the old path. So does every batch of a source of 0.4.0. |

Two traps:

- A retry that arrives after a `DELETE` has returned must get 410, even if an older round is still on its way to that gateway. So only the call that admitted the request
  is answered locally. It began before the `Settle`, so any earlier erasure shows in that round.
- My first version held every such call. A duplicate that is bound after another gateway has certified it binds nothing and cuts no round, so its answer took 0.57 s instead of
  under 0.25 s. Only a request that is bound on arrival or with its `Settle` now waits for the own batch.

## Lookups

A cold lookup reads 18 rows and rebuilds four Merkle trees, about 800 µs with batches of 20. That follows from storing 546 bytes per answer. The limit
was the budget, though: reads had 15% of a loop whenever a request was executing.

Raising the share outright would take CPU from an executor that needs it. The loop's own CPU time cannot tell, because a starved process looks idle. Lateness shows both:
a slice that starts within 2 ms of its time raises the share by 0.01, up to 0.6, and a late one multiplies it by 0.85, down to 0.15. Bulk admission keeps its 15%.

A cache in the frontends would take hits off the loop altogether. I did not build it: a `DELETE` returns once the ledger gateways have its round, and would also have to wait for every frontend.

## Not done

- **One message for a group of texts.** Calls already share a message, and decoding one costs about 1.2 µs of the origin's 300. Cancellation, retries and the lookups are per text, so one
  state per group means rewriting `admission/service.py`. That is worth doing for its size, not its speed, and belongs with [the archive's process](archive-process.md).
- **Caching `dropped_items`.** Own answers read it once per batch, and a lookup once.
- **Idle cost.** Three gateways use 0.18 of the operator's 0.63 cores, spread over pings, polls and reports, none above a tenth.
