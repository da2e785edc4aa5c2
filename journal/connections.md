# The cost of node connections

Figures are from `python -m benchmarks.relay` unless stated: one real relay, stub nodes, and tasks of
32 KiB on average. Other jobs kept the 32-core machine at a load average of 70 to 140, so CPU times
are inflated and latencies are noisy. Lists of three are alternated runs.

## Memory

At 4,000 nodes a gateway grew by 370 MiB within a minute. Sampling each process showed that it was
the relays. uvloop's TLS gives each connection a 256 KiB read buffer and two memory BIOs, and a BIO
keeps the size of the largest message that passed through it. Each connection therefore grew toward
the size of a full batch.

| Option | Why not |
| --- | --- |
| `SSLSocket` on the descriptor (on paper) | One write and two reads for each 16 KiB record |
| A pair of BIOs per connection, fed one record at a time (on paper) | Two records of memory per connection, and more calls |
| **One pair of BIOs per thread, emptied after every call** | Chosen: `transport/tls_stream.py` |

| | uvloop's TLS | Shared BIOs |
| --- | --- | --- |
| Relay KiB per connection, after about 15 tasks each | 216, 207, 196 | 64, 64, 64 |
| Node KiB per connection | 352, 316, 307 | 64, 62, 61 |
| Relay µs per task and vote | 108, 133, 116 | 108, 118, 91 |
| `random-faults`, 4,000 nodes, 30,000/min on 18 cores: one relay's MiB, from start to end of load | 120 to 700 | 98 to 104 |
| The same: MiB of the gateway and its children, by thirds | 1,395, 1,633, 1,741 | 515, 556, 576 |

The 64 KiB are the allocator's high-water mark from 600 simultaneous handshakes. In the fault test a
connection cost 26 KiB. An idle connection costs no measurable CPU in the relay. Both fault runs
overloaded their 18 shared cores and missed service windows, two before and one after.

The main process is the remaining growth. In that run it leveled off at 223 MiB. Over 10 minutes at
6,000/min on 40 nodes it rose from 97 to 156 MiB, fell to 130 and rose to 149, which fits the filling
of its answer caches and of RocksDB's 32 MiB write buffer.

A gateway's machine was once lost after a cut-off site returned. That was not reproduced, and its
cause is unknown. With shared BIOs, 1,236 nodes were paused and a gateway, two signers and a log
member partitioned for 40 s at 30,000/min. Relays stayed within 96 to 106 MiB, main processes rose
steadily from 140 to at most 259 MiB in 85 s, and the kernel's TCP buffers peaked at 955 MiB for the
whole machine. The return caused no spike.

## Handshakes

| Accepts per loop iteration | Seconds to connect 800 nodes, at 2,000 votes/s | Vote p99 meanwhile, ms |
| --- | --- | --- |
| 1 | 5.4, 10.7, 7.2 | 85, 322, 590 |
| **4** | 4.1, 10.8, 7.1 | 207, 772, 363 |
| 32 | 5.1, 13.6, 5.7 | 624, 5,057, 633 |

A storm is bound by CPU, so the accept limit was mostly a wrong guess. It matters only near
saturation: at 3,000 votes/s, one accept connected 2,857 and 2,552 of 3,334 nodes in 30 s, and up to
32 connected 3,334 and 3,104. Four is a compromise. A minimum of 250 accepts a second (0bd8802) was
withdrawn, because a handshake of over 4 ms drives it to its cap.

Verifying `Hello` signatures in batches cut a handshake from 6.2, 5.6, 5.5 to 5.2, 5.0, 4.5 ms.

Most of the rest is the key exchange. This machine's OpenSSL configuration prefers P-384, with which
TLS costs the server 2.7 ms and the client 3.4 ms; with X25519 it is 0.5 and 1.1 ms. The group is
left to the host: Python can only pin a single one, which would also exclude post-quantum groups.

## The gateway's main loop

A relay now sends votes at most every 2 ms, and claims at once. At 1,500 votes/s spread over 20 ms
per committee, wake-ups per vote fell from 0.37, 0.43, 0.37 to 0.16, 0.17, 0.16. The stub gateway's
CPU per vote changed within the noise: 34, 38, 25 to 32, 29, 26 µs.

| The registrar alone: 10,000 stub links, 2,000 suspended; ms | Before | Incremental |
| --- | --- | --- |
| An epoch with 10 changes | 6.8, 9.8, 8.2 | 0.12, 0.11, 0.12 |
| Counting serving nodes, per status call | 1.2, 2.4, 2.0 | 0.004 |
| Median round trip, every 2 s | 1.8, 1.9, 1.8 | 0.005 |
| Admitting a node | 0.013, 0.015, 0.010 | 0.019, 0.019, 0.015 |

The price is that a suspended node learns of its revocation later, after up to 16 s in this example.

## TLS tracebacks in the client

`venire chaos record` printed "Fatal error on SSL protocol". Resets and closes by the server did not
reproduce that; cancelling 20 connecting calls did. If uvloop's `create_connection` is cancelled
between sending the ClientHello and resuming its task, it closes the socket beneath the TLS layer,
which then writes its Finished message. The client now lets such a connection finish and join the
pool, and the reproduction went from 8 tracebacks to none. Only the 5 s connect timeout and closing
the session still cancel a connect.

## The Python client at 30,000 requests a minute

The verifying client collapsed over HTTPS. Each call without an idle connection began a handshake on
the loop, which delayed the replies that would have freed one. To exclude the network, a mock replayed
4,000 real replies, about 20 to a batch, each after 200 ms. The client had two cores of a loaded machine
and began with no connection. Two alternated runs:

| Connector | p99, s | p99 of the second half, s | Connections | CPU, s |
| --- | --- | --- | --- | --- |
| Before | 15.1, 13.4 | 15.9, 13.5 | 1,642, 2,674 | 20.6, 18.4 |
| At most 8 handshakes per gateway; other calls take the first free connection | 3.0, 1.6 | 0.33, 0.25 | 377, 273 | 7.1, 5.8 |
| **That, and handshakes in threads** | 2.2, 1.0 | 1.58, 0.25 | 330, 221 | 7.7, 6.7 |

The bound is nearly all of the gain. Threads shorten the start, and at a load average of 80 they cut
p50 from 11 to 3.5 s, but there neither variant kept up.

Little margin remains: a call takes the loop 1.2 to 1.6 ms of the 2 that it has. Verifying a batch takes
10 ms with one worker and committees of 6, and a reply 0.09 ms to decode and verify. pyblst holds the GIL, so
only a child process could move the pairings to the second core. That was not built. Joining a batch's four
pairing checks would save about a fifth of their time, by estimate.
