# The archive as its own process

## Problem

A ledger gateway's loop applied every request of the network, served lookups, and ran its own executor. The first two delayed the third, which is why
[reads had a small budget](gateway-cpu.md). Two kinds of gateway also meant two implementations of the store, reads, binding lookups and node admission.

## Design

Every gateway is what a light one was. With `has_ledger` it forks an archive before anything else, and their socket carries the feed's messages and those of
`feed/local.py`. The archive keeps the store and the peer port, so no peer sees a difference.

| Concern | Choice | Rejected |
| --- | --- | --- |
| Node admission | The archive holds the whole state machine, and gets each link's events. | Queries from the gateway: every step reads the membership, so each would have become asynchronous. |
| Takeover | The gateway's heartbeat starts it, which replaces a poll. An own `Accept` is adopted only if it is abandoned, reloaded or timed out. | Sending every own request for the gateway to skip, which decrypts each bulk item again. |
| Either process's exit | It ends both. `PR_SET_PDEATHSIG` also ends a paused archive, which would otherwise keep the store's lock. | Restarting the archive alone: a process with an event loop and threads cannot fork. |
| A corrupt store | The archive asks its gateway to restart both. | Its own `exec`, which would have started a second gateway. |
| A paused gateway | After 3 s the archive stops sending, and later resumes as for a new subscriber. | Closing the connection, as for a peer. It cannot be dialed again. |
| A gateway's start | It waits for one round with the stored state. | Starting from genesis: it would read a tenants file that the log has replaced, and know no roster while the beacon is down. |

**I expected about 300 lines to go, and 640 came.** The change removed 1,309 lines of `src` and added 1,953. `gateway/` lost 121, and 47 more went with the protocols that had two implementations. The second paths were
short, because they were direct calls. Each is now a message with two ends, and a process boundary needs a start, a stop and an error path. What fell is the number of paths to test.

## What the tests found

- **A retry at a second gateway took 3 s instead of under 0.75 s.** A ledger gateway used to see every binding, and dropped its copy of a request that another had bound. A light one never did, which no test
  covered. Sending every key to every gateway would be work per request of another gateway. The archive instead watches the keys that a subscriber has looked up, and reports those that another binds. Light gateways gain it too.
- **A light gateway rejected every source, forever.** The stored round at the start of the replay buffer made "from round 0" replay old epochs, where it had meant "the latest".

## Tenants in the header

A compromised source could hide a revocation from a gateway that reached no other archive. The effects of version 4 now hold the hash of the tenants' record, and a source sends them with each round.

The commitment alone would not have closed it. A gateway checked one header in 0.5 s, but took the lease's position from any, so a source could renew the lease with an unsigned position and an old time.
Only a checked header now renews it. Checking the header that a renewal waits for keeps that at about two pairings a second, without delaying the lease.

A round number in place of the hash would save 24 bytes per round, but one round can hold two changes, and the proof needs a round that an archive started from a checkpoint lacks.

A gateway falls back to another archive only under version 4. An empty archive does not know the network's version yet, so the signers' unverified proposals start the dialing, and a signed header decides.

## The archive's loop per answer

`benchmarks.gateway_cpu --calls bulk`: the simulator with RocksDB, batches of 230, one run each on a busy Ice Lake core. The figure includes the archive's idle gateway.

| | Rules version 3 | Version 4 |
| --- | --- | --- |
| Before | 72.5 µs | 69.0 |
| Batches in the order of admission | 37.9 | 40.1 |

The profile showed 7,980 runs of outcomes for 8,000 answers. The requests of a call share a deadline, and the scheduler broke ties by request key, which shuffled each batch against its `Accept`. All the
work that the ledger does per run was thus done per request, in signers too. The ledger's own benchmark builds its batches in order, and could not show it.

A profile of an archive on 36 machines, before that change and at 63 µs per answer, confirmed it. It also showed takeover at 10%: behind a backlog, each heartbeat computed the timeouts of up to 1,024 entries.
An entry now keeps the earliest time at which it can time out. I did not measure that gain.

What remains is flat. The largest parts are the RocksDB write with its row per key (14%), the feed (10%) and the lookups of submitted keys (4%); most of the rest is per round.
At 40 µs one loop of this machine carries 1,500,000 answers a minute with no margin. That is an extrapolation: the ceiling was not measured again on separate machines.

## Lookups

Reads now compete only with the rounds, so they get 40 to 90% of the archive's loop instead of 15 to 60% of the gateway's. A new `GET` gets 429 once its tenant has 64 reads queued
and the first has waited 250 ms. The count keeps a mere stall from rejecting, and the reads of a batch or a submission always wait.

**It misses the aim of 5,000 a second, and I had expected it to pass.** `benchmarks.archive lookups` ran on one AMD EPYC machine of 32 cores, with 512 nodes, 100,000 answers and 30,000 submissions a minute, 6 s per rate from a cold cache.

| Offered a second | Answered | 429, and its median | Submissions |
| --- | --- | --- | --- |
| 5,000, two phases of one run | 35 and 45% | 66 and 55%, in about 30 ms | All, at a p50 of 0.85 to 0.87 s |
| 8,000, two runs | 24 and 26% | 59 and 62%, in under 70 ms | 36 and 57% |
| 12,000, two runs | 16 and 18% | 31 and 34%, in about 0.4 s | 18 and 23% |

That is about 2,000 answers a second, as before, though the old figure is from another day and not an alternation. The rejection works at 5,000, where nothing times out. An archive's loop stayed at 0.5 to 0.6 cores, near the
least share, so its slices were late: the nodes and the generators share the machine. It spent about 0.8 ms per answer, rounds included, because a short run mostly misses the cache. A miss reads two payloads from files, and
rebuilds four trees. So the share was not the limit that I took it for. Next: read processes beside the archive, a larger cache with one copy of a batch's evidence, and rejecting only misses, since a hit costs less than its 429.

## A lone request, and the idle cost

Three runs of each version in alternation, on the same machine with 512 nodes and etcd. The new version has all other changes of the same time, too. Each run had 72 requests, and 5 s without any.

| | 0.4.0 | New |
| --- | --- | --- |
| A lone request's p50, ms | 59.5, 58.0, 59.5 | 62.2, 63.2, 64.7 |
| The operator's idle cores | 0.69, 0.78, 0.76 | 0.81, 0.78, 0.82 |
| Of those, the gateways' main processes and archives | 0.15 to 0.17 | 0.20 |
| The log members and their etcd | 0.25 to 0.27 | 0.30 to 0.33 |

**Both miss their aims,** which are no slower and 0.6 cores. A request now makes three local hops: its lookup, its draw and its outcome. Skipping the lookup of an idle gateway is untried.

An idle process pays for its wakeups. Aligning the health check, the failure reports, the rate limits' poll and the pings took three gateways' main processes from 490 to 254 wakeups a second, with 10 nodes.
The log probably costs more because each archive has connections of its own, which get 20 heartbeats a second from every member. Reaching 0.6 needs fewer of those, and fewer idle rounds.
