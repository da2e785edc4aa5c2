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
