# Another HTTP server for the frontends

## Problem

A single request costs a frontend about 0.5 ms of CPU time, twice what the whole operator should spend on an answer.
`gateway/frontend/connections.py` also depends on private attributes of aiohttp. Would a faster, well-kept server remove both?

## Measurement

`experiments/http_servers.py` serves one handler over TLS: it hashes the key, decodes the body, waits for a batch and returns 4.4 kB.
Arrivals are random, on connections that stay open. The server and the load shared two cores of a busy Ice Lake machine, at c2c5bc0e.
The figures are the server's CPU µs per request in three alternated runs of 3 to 4 s.

| Server | 500 requests a second | 3,000 a second |
| --- | --- | --- |
| aiohttp 3.14, low-level server, as in the product | 385, 300, 313 | 223, 196, 204 |
| uvicorn 1.0 with httptools | 325, 327, 327 | 197, 184, 202 |
| Granian 3.0, ASGI | 490, 353, 380 | 212, 170, 196 |
| A bare httptools protocol, without limits, timeouts or errors | 220, 207, 173 | 96, 90, 100 |

We expected Granian, whose parser and TLS are in Rust, to halve the time. At a frontend's real rate it is the slowest. The likely cause is that each request
passes between two threads, and each pass is a wake-up. Its callback interface, RSGI, was not tried.

The rate matters more than the server. Every server costs 1.5 to 2.3 times as much at the lower rate, presumably because it wakes for each request with cold caches.
266,000 requests a minute over 30 frontends are only 150 a second for each, so delaying reads by a few milliseconds would find nothing to combine.

The product's own code is the other half. `python -m benchmarks.frontend answers`, which has no sockets, took 191 to 340 µs. In its profile, the exchange with the
main process has 25%, of which the reply's assembly is 6 points; aiohttp's parser, dispatch and writer have about 30%; and the connection budget has 5%. No other function has over 4%.

## Decision

aiohttp stays. Neither library is faster by more than the noise. A server of our own would save about 0.11 ms, a fifth of a frontend's time and about 1% of an answer's 8.6 ms,
and we would then maintain HTTP's framing, pipelining and limits on a port that faces the internet.

What stands in the way of 0.25 ms is therefore one HTTP exchange per request: about 0.2 ms for TLS, system calls and a wake-up, before any of our code runs.
A bulk item costs a frontend about a quarter of a single request ([frontends](frontends.md)), so callers with several texts should send them together.

## Polling under load

The last paragraph of the measurement dismissed delayed reads, for 150 requests a second. On one machine a frontend has 500, and on 256 cores 45% of a gateway's main loop was inside uvloop, mostly waking for single calls.

One gateway with one frontend served 550 requests a second beside 200 nodes on 8 Zen 5 cores, which were 85% busy. The variants alternated every 2 s, five times each. The figures are cores.

| Variant | Frontend | Main loop | Archive | Relay |
| --- | --- | --- | --- | --- |
| Before: calls within 2 ms share a message | 0.343 | 0.539 | 0.154 | 0.260 |
| They share one every 10 ms | 0.338 | 0.506 | 0.128 | 0.267 |
| **The idle frontend sleeps until the next multiple of 10 ms** | **0.262** | 0.513 | 0.141 | 0.270 |
| That, and the main loop until the next 2 ms | 0.272 | 0.497 | 0.151 | 0.272 |
| That, and the relay until the next 3 ms | 0.261 | 0.509 | 0.157 | 0.246 |

Polling saves a frontend 24%, and the gateway 0.2 ms per answer. It adds 5 ms on average to a request and to its response, so it starts only at 140 submissions a second, where a batch's pacing is far longer.
The main loop gains nothing from polling that its frontends' polling does not already give it. The relay's 9% is one measurement, and would delay each of a batch's 14 hops.

A timer cannot do this, because a readable socket wakes the loop. The sleep therefore blocks it, but only after two empty iterations, so a stream of bulk lines is never slowed.

A frontend still takes 0.47 ms per request, against 0.19 with warm caches. Each request touches a connection's own TLS state and objects, which nothing else keeps in the cache.

**Handshakes amplify a backlog.** The generator opens 1 s of its rate in advance. Once the latency exceeds that, each further waiting request opens a connection, at about 7 ms for both ends with this host's key exchange.
In one overloaded run the frontends and the generator together took 3.1 ms per answer instead of 0.8. `--connections` avoids that. The key exchange is the host's policy, and stays.
