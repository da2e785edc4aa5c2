# The load generator

## Problem

The generator shares its cores with the network that it measures, and must offer 20,000 requests
a second for the overload scenario. Its own delay counts as latency.

## Method

`venire bench load --rate 1200000 --warm-up 3 --duration 10`, which starts 8 processes, against two
mock gateways on loopback that return 4 kB after 100 ms. Other jobs loaded the 32-core machine in
all three runs, by different amounts, so the runs do not isolate the gain of each change.

| Version | Answered | Lag p99 | Retries | System CPU |
| --- | --- | --- | --- | --- |
| A new connection whenever none is idle | 3% | 20.9 s | 52,522 | 110 s |
| At most 32 connects in progress, bursts of 128 (pinned to 4 shared cores) | 93% | 13.1 s | 367,073 | 21 s |
| Also, the hedge delay counts from the write and not from the attempt's creation | 100% | 1.8 ms | 0 | 16 s |

The first version did not recover from a stall: every overdue request opened a connection before
any response was read, which prolonged the stall. The second hedged requests that were still
waiting in its own queue. In both, the backlog outlasted the mock gateways, which added timeouts
and retries.

The last version uses 37 CPU seconds for 260,000 requests, 0.14 ms each, including process start
and saving the replies. It uses uvloop protocols with httptools and no task per request. A
generator on aiohttp's client was not measured.

## A wrong definition

Goodput was first counted by scheduled time, like latency. That credits an overload phase with the
backlog that drains after it: 5,641 answers in a phase in which the gateways settled about 3,860.
Goodput and CPU per answer now count answers by arrival time.

## Lag over HTTPS

Over HTTPS the generator lagged by 5 to 8 s in overload. The cause was the TLS handshakes, at both
ends. This machine's OpenSSL 3.0 configuration prefers P-384.

| Key exchange; ms of CPU per handshake, in memory | Client | Server |
| --- | --- | --- |
| The host's default, two session tickets | 4.4 | 3.9 |
| The host's default, no tickets | 4.0 | 3.5 |
| X25519 at the server only, which costs a retry | 1.9 | 0.4 |
| X25519 at both ends | 0.66 | 0.32 |

A rise in latency needs rate times rise more connections. Opening 7,500 a second would take over 50
cores, so no client on this machine can start an overload from an empty pool.

| Option | Result |
| --- | --- |
| Pin X25519 | Not done. It overrides the host's policy, and would exclude post-quantum groups. |
| Session resumption (on paper) | TLS 1.3 repeats the key exchange. |
| HTTP/2 (on paper) | aiohttp has none, and the client must stay a plain one. |
| **Handshakes in threads, and a pool that is opened before the run** | Chosen. `step` and `burst` still start from no connections. |

`venire bench --nodes 60 --scenario noisy-tenant --background-rate 450000 --duration 8`, one run each on
18 cores that other jobs saturated, with the scheduler of 0541fcb. The second had `--connections 20000`.
The two changes were not measured alone.

| During the overload | Before | After |
| --- | --- | --- |
| Quiet tenant: p99 of the time until a request is written, ms | 1,483 | 4.5 |
| Noisy tenant: the same | Not reported | 4.9 |
| Quiet tenant certified | 95.2% | 100% |
| Goodput per minute | 9,112 | 26,618 |

The old figure mixed the generator's delay with the gateway's. A slow handshake is the gateway's
latency, so the report now gives both, and only a wait of over 1 s invalidates a run.

## Handshakes at saturation

On 16 Zen 5 cores at 96,000 a minute, with connections for 2.2 s of that rate, the dishonest nodes' turn raised the latency beyond them. The frontends then took 2.1 ms per answer instead of 0.5,
and the next phase certified 60%. The certificates use P-256, so the cost is the host's P-384 key exchange, and every cheaper one above is weaker or overrides that policy. A run near saturation needs connections for 5 s of its rate.

One process offered 90,000 a minute at a lag p99 of 4 to 13 ms in most phases, also during such handshakes. A lag of 486 ms on Zen 4 machines did not recur here, except beside 37 profilers.
