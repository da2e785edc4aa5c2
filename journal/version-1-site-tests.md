# Site tests of version 1

One run each, on virtual 8-core machines, at commits from 7012317 to 8325016 unless another is named.
[The manual](figures-0.3.0.md#site-failures-and-upgrades) has the current fault tests.

## Distant volunteers

4,002 nodes on 12 machines are in three sites, each 80 ms from the operator with 0.5% loss each way
and 1,500-byte packets. The operator has 8 gateway machines and 3 for the log and the signers. At
30,000/min for 5 minutes with default settings, every request was certified.

| Strategy | p50 ms | p99 ms | All gateways, out and in | One volunteer on average, in and out |
| --- | --- | --- | --- | --- |
| `delay`, at 3c8b91d | 481 | **886** | 1.59 and 0.19 Gbit/s | 386 and 34 kbit/s |
| `mixed` | 488 | 801 | 1.34 and 0.18 Gbit/s | 327 and 32 kbit/s |

That is 0.33 to 0.40 MB per answer. A volunteer's share falls in proportion to the pool's size. Batches
hold only 11 requests here, so that a transfer takes one round trip, and an answer costs 71 to 73 ms of CPU.

## Loss of a site

The site holds a third of those nodes, 1 of 3 log members, 2 of 5 signers and 2 of 10 gateways. It is
cut off for 40 s at 30,000/min under `mixed`. The log has the [multi-region settings](../docs/deployment.md#settings),
and `scheduling.max_distant_batches_per_second` is 100.

All 74,834 requests were certified. The promise checker added 1,670 request IDs and found no violation.

| Requests sent | p50 | p99 |
| --- | --- | --- |
| Before the cut | 0.51 s | 1.01 s |
| In its first 10 s | 0.84 s | 2.00 s |
| In its other 30 s | 0.61 s | 1.27 s |
| In the first 10 s after it | 0.56 s | 1.07 s |
| In the next 58 s | 0.54 s | 1.05 s |

The site's nodes left the roster within 10 s. After its return, its gateways were ready in 9 s, and
its nodes served again within 14 s. Reconnection cost those gateways 11 and 14 CPU seconds, and each
other gateway 8 to 11.

The surviving machines need headroom, because quorums grow: egress rose to 2.4 Gbit/s. With half as
many volunteer machines and 8 gateways, the volunteers ran out of CPU, and about 40% of the requests
sent during the cut were shed or refused.

## Faults and changes on a deployed network

The network was installed with the [admin commands](../docs/deployment.md#without-a-connection-to-the-operator), on 9 machines without
systemd, and had 260 nodes. `venire chaos record` offered 3,000 new IDs a minute, and `venire chaos
check` found no violation in any history. An eighth of the nodes were dishonest, and none was paused. The
figures cover the checker's timed requests, which exclude those with deliberately short deadlines.

| Event | Not certified | Slowest |
| --- | --- | --- |
| A signer is replaced, then all 11 processes are upgraded from 7012317 to a17d62e, in 46 s | 0 of 2,692 | 0.34 s |
| Three partitions of 7 s, one of them one-way, across epoch changes | 0 of 1,878 | 1.02 s |
| All server and volunteer machines stop at once, lose their unsynced writes, and restart after 8 s | 5 of 2,274 | p99 12.1 s |

After the power cut, all 2,898 acknowledged requests had ended and every answer was unchanged.
