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
