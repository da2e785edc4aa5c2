# The dashboard's diagnosis and history

## Problem

At 747e526 the page subtracted successive `/v1/status` counters in the browser. On 45 nodes, in Chromium:

| Step | Result |
| --- | --- |
| Open the page after 1,000 answers | "No requests" |
| Evict 9 nodes | 7 rows |
| Kill every node | "Ready" |
| Get a 503 | "0 shed here with HTTP 429" |
| Restart a gateway that missed 1,000 answers | The counter that the page plots went from 0 to 1,000 between two polls. |

## Decisions

| Choice | Rejected | Reason |
| --- | --- | --- |
| The gateway diagnoses | Logic in the page | The page, `venire status` and the alerts share one definition. |
| Diagnose from state | A synthetic request | It would cost a batch, a stored answer and a tenant, and name no cause. |
| Failed requests are amber | Red when all recent requests failed | One request with a 1 ms deadline would turn an idle network red. |
| Peer faults travel in the ledger gateways' heartbeats | Asking the source | A light gateway has no source while the beacon is stalled, which is when it must name the signers. |
| A signer's shares are compared with the other signers' | A timeout | All five would be blamed when the log is down. |
| Count rejections of tenants' calls separately | The count of all 503 responses | A load balancer's failed probes would look like lost requests. |
| A rate needs a current ledger at both ends | Rebuilding the history from stored rounds | Light gateways store none. The cost is a gap after a restart. |
| Append each sample, with the network's totals, to a file | Asking a peer for its history | A peer lacks this gateway's latency and rejections, and may have crashed too. In memory only, a restarted gateway showed a rate of 0 beside another's 294. |
| Derive the other dashboards' URLs from the policy | A list in each gateway's configuration | Adding a gateway would restart all the others, and an upgraded network would have no links. The cost is a wrong link where separate hosts use different client ports. |

None of the rejected options was built. The first version read the role `roster`, which rules version 1
lacks, and raised a `KeyError`; a unit test without that role found it.

## Measurements

One run of each fault, on 60 nodes with etcd and a heavily loaded host, until `/v1/overview` was red at
a ledger gateway and a light one. The page polls once a second.

| Fault | Time |
| --- | --- |
| Every node killed | 1.5 s |
| 3 of 5 signers killed | 2.8 s |
| 2 of 3 log members killed | 2.9 s |

Before gateways pinged quiet nodes, pausing 20 of 23 on an idle network left the banner green for 60 s.
With pings, three gateways were red after 2.5 to 3.0 s (three runs with 20 or 23 paused, loaded host).
Each gateway pings only its part of the roster, so with 5 paused its own count was 21 or 22; the margin
therefore also subtracts the members in the other gateways' failure reports.

CPU time in the main process, as three means of 1,000 calls on a simulated gateway with 10 nodes: a sample
17 to 18 µs (one per 5 s), an hour's history 17 µs, and an overview 128 to 135 µs. Finding the required
node count takes about 10 ms at 4,000 or 40,000 invites, once per change of the reference size.

On a real idle gateway, alternating 8 s runs used 74, 73 and 81 ms of its main thread per second without
viewers, and 72, 77 and 85 ms under 200 to 300 dashboard calls a second.
