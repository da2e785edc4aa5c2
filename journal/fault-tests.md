# Checking the promises from outside

## Problem

The simulator covers the protocol's logic, but not real signals, child processes, TCP, etcd or
RocksDB. The promises needed a check that trusts nothing inside the network.

## Decisions

- **No general linearizability checker.** An ID moves only from unknown to pending to an outcome, so
  comparing each call with the first acknowledgment and the first outcome is exact and linear. Each
  ID belongs to one load process, so one monotonic clock orders its calls.
- **Verify after the load.** The recorder stores each distinct body once, in 2-second chunks, so one
  checker process sees a whole batch. At 4,000 nodes, 500,062 calls took 335 MB. The final reads took
  39 s, and export, shutdown and checking 45 s.
- **Partitions by group ID.** All processes share 127.0.0.1. A TCP proxy cannot drop packets in one
  direction, and a namespace per process needs another address plan; neither was built. Each operator
  process gets its own group ID, which nftables copies into the mark of the connections it opens.
- **One launcher hook.** A file can replace the command that starts an operator process. It serves
  group IDs, libfaketime and the gateway that kills itself, so no role has a test switch.

## Defects found

No history violated P1 to P5 or a promise of the API.

| Symptom | Cause | Fix | After |
| --- | --- | --- | --- |
| A verifier or relay paused for 3 s delayed requests by 2.96 s and 2.48 s; the limit is 1.5 s. | The gateway still told its peers that it served, so they waited for its 3 s stall timeout. | A gateway stops serving while a child has been silent for 0.6 s. | 0.74 s and 0.81 s at worst in two runs |
| In the soak, a signer's peak memory by thirds was 209, 241 and 322 MiB, and a gateway's 374, 467 and 553. | Reading old rounds, as a peer's catch-up does, fills the 128 MiB block cache: scanning the soak's store added 139 MiB. | A 24 MiB cache with partitioned indexes and filters | The scan adds 28 MiB. |
| The kernel logged segmentation faults, often three at once. | The etcd monitor is forked after libuv has started threads, whose exit handler then joins them. A ten-line program reproduced the crash. | `os._exit` | That program exits with 0. |

The smaller cache has a cost. With 2 million keys, in one run each, a missing key took 13 µs instead
of 6.5, and a present one 13 instead of 20. About 90 MiB of the gateway's growth is not explained by
the cache.

## Errors of the tests

- `no-quorum` first ran under the fault mix, and 4 of 44 requests were certified 13 s into the pause.
  The mix resumes the nodes that it pauses, including those that the scenario had paused. The scenario
  now runs without the mix; its expectation is unchanged.
- The recorder stripped the newline of a bulk line, so P2 saw two bodies for one outcome.
- `outages` failed twice at the same point, after two log members restarted, which looked like a
  recovery defect. Both times an unrelated cluster on the machine slowed to 2 to 7 s within the same
  seconds. On a quiet machine the slowest request in those windows took 0.12 s. Six delay windows of
  the first `single-failure` run also failed, at a load average above 200. No limit was changed.
- Three 4 s outages in the soak were 3.2 to 4.0 s `fdatasync` stalls of the one shared disk.

## The repeated check

All 11 scenarios ran on 8-core virtual machines at c40ca47, 38aa0e1 and 089529d. None of the
33 histories has a violation, and no run was discarded. `mass-failure` resumed after 0.77 s (150
nodes), 0.85 s and 0.67 s (200), against 0.33 s on 32 cores. The longest `single-failure` delays were
0.75, 0.87 and 0.94 s. The manual has the second pass, in whose `full-disks` run 3 of 507 timed
requests were not certified, all outside the service windows.

- **Review of the `no-quorum` change (d2f3ed9).** Its assertions and limits were unchanged, and the
  dishonest nodes still turned. The old test was wrong, since a resumed node may certify. But the
  service windows lost the mix's pauses and churn, so their workload was easier. Each recovery now
  has 5% of the nodes paused, one leave and one join.
- **The gateway's unexplained growth.** The first guess, closed TLS connections, was wrong: 300 of
  them left no garbage. A batch, its pipeline and its stages formed reference cycles, which kept the
  activations until a collection. In two simultaneous soaks, the gateway's main process peaked in
  the first 23 minutes at 233 MiB with the cycles and at 182 MiB without. Without them it stays
  about 30 MiB above a signer's, and its peaks before each memtable flush were 146, 158, 177 and 182.
- **A 21-minute soak** had one violation: etcd's disk grew by 64,015,636 bytes in the last third.
  The directory held two 64 MB WAL segments and a preallocated spare, the bound that `max-wals=2`
  sets. The growth check cannot tell that step from a leak. It was not changed.
- **Both 30-minute soaks failed `recovery`,** with and without the cycles, at the same fault of seed
  0 (1,583 s and 1,675 s): signer-4 was not ready 90 s after a start from an empty disk. The previous
  such fault and its recovery took about 80 s, so linear catch-up is the likely cause; the signer's
  log was not read, and the histories were not checked. [Installing rows](replicas.md) fixed it.
  Sampled every 20 s, the gateway's peaks per 10 minutes were 352, 378 and 403 MiB with the cycles,
  and 299, 331 and 336 without.
- **A removed node.** Its test paused the node, so it showed only that the roster omits the key. In
  the new one, two nodes certify an answer alone, are revoked, and keep reconnecting. The next
  request is refused.
- The list of promises omitted most of those that a history cannot show. It now names their tests.

## Congestion collapse on starved nodes

A 30-minute soak at 3a2f339 (100 nodes, 1,500 requests/min) failed three service windows, at 334,
368 and 396 s, on a machine with a load average of about 200. The first guess, that suspensions had
removed the quorum, was wrong: from 330 to 420 s the roster had 83 to 86 members at each 10 s mark,
3 to 6 of them dishonest, with no ban and one key per absence report. The public log shows:

| Log time, s | Commits | Settlements | Median time between them, per 10 s | Requests settled in time | After their deadline |
| --- | --- | --- | --- | --- | --- |
| 280 to 340 | 262 | 261 | 0.3 to 1.6 s | 1,250 | 41 |
| 350 to 410 | 91 | 14 | 1.6 to 3.2 s | 36, all bulk | 244 |
| 570 to 630 | 692 | 683 | 0.05 to 0.2 s | 1,489 | 20 |

The nodes were slow, but they still checked batches of 64 in 2.2 to 4.1 s. The history has no CPU
samples, so starvation as the trigger is inferred. The scheduler turned it into an outage:

1. **Earliest deadline first.** Every interactive batch that settled from 345 to 414 s held only
   expired requests. Requests with less than 1.5 times the last batch's duration left are now
   deferred. They are not dropped, because after a pause that duration is far too long.
2. **Timeouts by age.** A batch was abandoned 5 s after its start, or 2 s once most of a committee
   was late. Both now count from its latest reply.
3. **Takeover after 3 s,** less than one batch took. Already from 280 to 340 s, 22% of the settled
   leaves were duplicates. The timeout is now 3 times the last batch's duration, from 3 to 6 s.
4. **With no gateway serving, each executed every request.** Each now keeps its own.

`tests/executor/stalls.py` reproduces it in the simulator. With 30 nodes and 25 requests/s, these
of 1,250 requests were certified, by a node's time for the smallest task (seeds 0 / 1 / 2, or 1):

| Changes | 80 ms | 120 ms | 160 ms | 300 ms |
| --- | --- | --- | --- | --- |
| None | 1,226 / 832 / 1,173 | 1 / 28 / 2 | 0 / 0 / 1 | 0 / 0 / 1 |
| Only 1 | 1,227 | 511 | 325 | 24 |
| Only 2 | 1,167 | 110 | 71 | 2 |
| Only 3, without the 6 s limit | 1,111 | 253 | 0 | 0 |
| Only 4 | 854 | 112 | 96 | 0 |
| 1, 2 and 3 | 1,225 / 1,223 / 1,139 | 784 / 761 / 766 | 426 / 392 / 396 | 9 / 59 / 45 |
| All | 1,225 / 1,223 / 1,139 | 784 / 761 / 766 | 426 / 392 / 400 | 113 / 79 / 88 |

The first version recovered from a 5 s pause of all nodes in 1.3 s instead of 0.4 s: resumed nodes
declined most of a batch's tasks, and the remaining replies restarted its timeout. A batch older
than 2 s now also ends once a segment lacks replies that cannot arrive.

Pauses of 52 to 100 of 100 simulated nodes for 3.5 to 7 s caused no absence report in 24 runs, and
every request was certified at most 0.3 s after the pause. That depends on the outage detector's
limit of half the pool: without it, a 5 s pause of 12 of 20 nodes suspends all 12.

Costs: a late reply can postpone the retry of a lost commit or settlement by up to 4 s, and a gateway
that loses its nodes just after a slow batch is taken over up to 3 s later. The window still halves
after each batch of over 2.5 s, although smaller batches cost more per request.

## The check after the catch-up and log redesigns

No run was discarded, and no limit, workload or seed was changed. The runs shared one machine and its
disk, on separate cores.

| Commit | Run | Violations | Figures |
| --- | --- | --- | --- |
| a73bfdd | 30-minute soak | 0 | 368 faults; all 34,734 timed requests certified, p99 1.07 s; slowest recovery 18.3 s; gateway 292, 307 and 319 MiB |
| 7012317 | 30-minute soak, and all 11 scenarios | 0 | 370 faults; all 34,846 timed requests certified, p99 0.57 s; longest `single-failure` delay 0.82 s |
| 7012317 | `mass-failure`, 200 nodes and 1,800 IDs a minute | 0 | Answers resumed after 0.48 s. |
| 7012317 | Simulator, seeds 0 to 1999 | 1 | Seed 1902, below |
| 7012317 | Simulator, seeds 0 to 399, with distant nodes | 0 | |
| a17d62e | The scenarios except `no-quorum`, which was not run | 0 | Longest `single-failure` delay 0.64 s; resumption after 0.34 s |
| a17d62e | Peak load | 0 | All 36,088 timed requests certified. Its p99 was 1.34 s, against 0.70 s in the previous check; one run each, and the cause was not examined. |

Comparing the documented promises with the tests showed three things that no fault test reached: the
HTTPS processes, a log member's monitor under client load, and the scheduling for distant nodes,
because simulated sockets report a round trip of 0. The 400 seeds above ran with `read_round_trip_ms`
replaced by 80 ms. The other two ran on a local cluster with HTTPS, 10 nodes and 40 requests a second.
Pausing a monitor, or killing one or an HTTPS process, left every request under 0.55 s.

| Defect | Cause | Fix | After |
| --- | --- | --- | --- |
| With one HTTPS process paused for 3 s, the slowest requests took 1.89, 1.74 and 1.77 s in three trials. That is up to 1.63 s above the median; the limit is 1.5 s. | The other process kept answering, so the gateway was never silent, and clients waited for their 1.5 s hedge delay. | a17d62e applies the 0.6 s rule for silent children. | 1.20, 0.97 and 1.37 s |
| Seed 1902 violated `memory`: an idle scheduler held one task for over 15 s. It was gone 60 s later. | A stage awaited a late node for 2.5 times its timeout, which had backed off six times. | 8325016 limits that wait to 10 s. | Seeds 0 to 1999 and the peak-load test pass at 8325016. The seed is part of the test suite. |

A separate script that imports nothing of venire checked these 25 histories for P2, P3, bindings, a
certificate in every outcome, and linearizability. For the last, it computes the earliest possible
times of each ID's binding and outcome, and requires every response to end after the one that it
shows. It found no violation, and detected four planted in each history. Its first version reported
P3 for the 7 IDs of `gateway-steps`, because it also required a read from the killed gateway.

## The check after the batch slots

Each ran once, with unchanged limits, workloads and seeds. The peak load had a 32-core machine, whose
cores the scenarios at 1136ea1 used in four groups of 8. Each other run had its own 8-core virtual machine.

| Commit | Run | Violations | Figures |
| --- | --- | --- | --- |
| 3c8b91d | 30-minute soak | 0 | 392 faults; all 34,905 timed requests certified, p99 0.43 s, slowest 3.5 s |
| 3c8b91d | All 11 scenarios | 0 | Longest `single-failure` delay 0.66 s; resumption after 0.42 s |
| 3c8b91d | Peak load | 0 | 25 faults; all 31,198 timed requests certified, p99 1.55 s |
| 3c8b91d | Simulator, seeds 0 to 1999 | 0 | |
| 1136ea1 | All 11 scenarios | 0 | Longest `single-failure` delay 0.78 s; resumption after 0.43 s |
| 1136ea1 | Peak load | 0 | 27 faults; all 30,823 timed requests certified, p99 0.67 s |
| 1136ea1 | Simulator, seeds 0 to 499 | 0 | |

The separate script found no violation in these 25 histories. The JavaScript verifier accepted a random
50 or 100 outcomes of each, and rejected one with a modified text in each.

3c8b91d passed all of its runs, and yet [collapsed on 32 machines](scale-out.md#the-recheck-after-the-batch-slots). No answer was wrong there,
but no fault test combines a nearly saturated pool with more than 3 gateways. 1136ea1 has the fix. The
soak was not repeated after it.

## Measured and left

- Catch-up from an old or empty disk is linear in the history. The slowest recovery in each third of
  the soak at 7012317 took 5.1, 7.9 and 9.1 s.
- In `outages` at 7012317, the readiness wait took 5.8 s after two log members resumed. Answers and
  every replica's `/readyz` returned within about 1 s, so it waited for a log member. The cause is unknown.
- At peak, read barriers cut 50 to 80 rounds a second, against 15 to 30 for commits and settlements.
  That run shared its machine and was over capacity: p50 was 3.4 s.
- A gateway that receives nothing from its nodes delays requests by 3.2 s, its stall timeout.
