# Frontend processes

## Problem

At 747e526 aiohttp ran on the scheduler's loop. A rejection cost it 90 µs even after a shortcut through
five private attributes of aiohttp ([overload](overload.md)), every bulk item was a task, and two
proxy processes copied each HTTPS byte once more. All anonymous calls shared one memory budget, which
a declared `Content-Length` reserved, so 32 stalled uploads made `/metrics` answer 429.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| HTTP server | aiohttp's low-level server in forked processes that share the listening socket | A server of our own on httptools. It was not built: it would trade a kept library for CPU that is no longer on the critical loop. |
| Timeouts | In the frontend, one per HTTP call. The main process holds a dictionary entry per waiting read. | A future and a timer per request in the main process, as before. |
| Certificates | The main process sends Merkle paths and the batch's JSON, encoded once. | Sending leaves for the frontends to hash. Each frontend would rebuild every tree, and would cache neighbors' data that erasure must then reach. |
| Rejections | A token bucket of 429 results per class of calls in each frontend. | Credits from the main process, which would duplicate the admission rule. Shedding everything in the frontend, which would always reject retries of known IDs. |
| Response counts | Shared memory. | Messages, which would wake the main process for each local rejection. |
| Stalled uploads | Reserve memory on arrival, one budget per public route, and evict the oldest stalled call. | A separate budget for monitoring alone. The same uploads would still have blocked the operator's revocations. |

The rejected options were judged by reasoning, not measured.

## Measurements

`python -m benchmarks.interfaces --duration 5` on three 8-core machines, each running 3 gateways, 5 signers,
10 nodes and the clients. Ranges cover the three. Old and new ran one after the other on the same machines, over
plain HTTP. "New" also has the new executor, ledger and store, so no change was measured alone.

| Workload | Results/s, 747e526 | New | Main loops' µs per result, 747e526 | New | Frontends' µs |
| --- | --- | --- | --- | --- | --- |
| Single requests | 1,427 to 1,488 | 1,721 to 2,102 | 859 to 923 | 567 to 685 | 228 to 272 |
| Bulk | 1,945 to 2,464 | 2,573 to 3,089 | 491 to 600 | 483 to 542 | 64 to 67 |
| tritonclient | 1,961 to 2,311 | 2,554 to 3,284 | 497 to 565 | 429 to 527 | 62 to 73 |
| Polls of one answer | 16,438 to 20,922 | 12,164 to 17,887 | 131 to 167 | 78 to 114 | 170 to 231 |

A poll now costs about twice the CPU in all, in exchange for a bound on its share of the main loop.

Under a flood of bulk items with 1 s deadlines, the first version gave only 280 to 480 rejections a second, against
30,000 before, and a fifth of the items got neither an answer nor 429. The likely cause is that they waited in the
budgeted queue, which their deadline did not count. A submission now carries its arrival time and is shed at half
of its deadline.
That raised rejections to 47,000 to 52,000 a second, and about 0.1% of the items got neither result.

## A paused frontend

`single-failure` once had a delay of 1.73 s, against a limit of 1.5 s, while one frontend was paused.
Its sibling kept answering, so the client took the gateway for slow and waited the full 1.5 s before
its hedge. The wait is now twice the mean latency, from 0.5 to 1.5 s, within the same budget of ten
hedges a second. Closing a stalled frontend's connections from the main process was not tried.

## Handshakes in threads

A handshake took the loop [3.5 ms](load-generator.md#lag-over-https), and an iteration ran every one
whose hello had arrived. OpenSSL releases the GIL, so they now run in four threads. A thread cannot use
the [shared BIOs](connections.md), so HTTPS connections have their own, fed one record at a time. Node
links keep the shared ones. A time budget on the loop was the alternative: it needs no BIOs, but limits
a gateway to three cores of handshakes, about 850 a second.

Four processes opened 10,000 HTTPS connections to three gateways, while another client called `/healthz`
every 20 ms. Two alternated runs, on 18 cores at a load average of 24 to 40:

| | 0541fcb | Threads |
| --- | --- | --- |
| Slowest call on an established connection, ms | 1,375, 575 | 91, 78 |
| Slowest call on a new connection from another address, ms | 2,535, 676 | 270, 177 |
| All 10,000 answered, s | 10.6, 12.2 | 17.1, 13.2 |

The total did not improve, because no core was idle. In memory, four threads finish 2.6 times as many
handshakes as one, and take 25% more CPU time for each. The 10,000 cost about 70 CPU seconds at both
ends together, which only a cheaper key exchange would lower.

## Memory of anonymous connections

Idle connections were counted but not weighed, and aiohttp holds up to 360 KB of headers for each. It
also keeps the previous request and response, queues 32 pipelined requests, and does not tell where a
request ends.

| Option | Why not |
| --- | --- |
| Feed aiohttp one request at a time (on paper) | A second parser, which could disagree with the first |
| A small fixed limit per connection, and fewer connections (on paper) | A slow client with 10,000 new connections would lose some before its first request. |
| **Charge an upper bound, and evict by tenant and size class** | Chosen |

| 15,000 connections to one gateway, each with | Growth of RSS, MiB |
| --- | --- |
| Nothing; a short unfinished header | 56; 59 |
| 180 KB of unfinished headers | 101, from 5,400 |
| The same headers, finished and answered | 166 |
| 2,000 pipelined requests, never read | 23 |
| A body that no route reads; a stalled upload | 83; 160 |
| The first 21 bytes of a 128 KiB ClientHello: API port | 162, from 2,211 |
| The same: node port; peer port | 4; 4, from about 2,300 |

The last two rows were a surprise. OpenSSL allocates and clears the declared size at once. Also, an
evicted handshake's state stayed in a reference cycle with its exception, so that even a limit of 256
bounded nothing until the next collection.

The old rule at the handshake limit closed the new connection unless another address had more. Stalled
connections from many addresses, or through the clients' own proxy, therefore excluded everyone.
Replacing the oldest would, under overload, replace each handshake just before it finishes. A random
one has neither fault.

## CPU per request

`python -m benchmarks.frontend` runs a frontend without sockets or TLS. Variants ran at the same time,
three times, at a load average above 100, which roughly doubles the times.

| Change, alone | Workload | µs before | µs after |
| --- | --- | --- | --- |
| Drop the traceback of an error | 429, with 7,000 calls waiting | 330, 333, 355 | 172, 174, 203 |
| One budget update fewer | Answers | 223, 229, 232 | 199, 225, 230: within the noise |

Each 429 had left its frames in a reference cycle, and collecting them took half of the time. No
collection now runs while the number of waiting calls is steady. While it grows to 7,000, collections
still pause the loop: for 70 to 110 ms several times, and once for 400 ms.

An answer's profile is flat. No function has more than about 6%, the connection budget's included, and
the certificate's assembly and encoding take 4%. The roofline is two TLS records, three system calls and
the JSON, estimated at 30 µs. Approaching it would mean replacing aiohttp, to save at most 0.2 ms of
the network's 13 ms per answer.
