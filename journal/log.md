# The ordered log

A request waits for two to four append-to-subscriber latencies in series, about ten processes each
receive every record, and a failed member may stall them for at most 700 ms.

Figures come from `python -m benchmarks.log` unless stated: 3 members of etcd 3.4.16, mutual TLS,
fsync, 10 clients that append and subscribe, 400 appends/s open loop, 0.2 to 60 KiB log-uniform, runs
of 6 to 12 s. Other jobs took the 32-core machine's load average from 5 to 600, so latencies are
comparable only at a similar load. The losing clients are in `experiments/archive/log_clients.patch` at
84b95ba.

| Back end | Load average | p50, ms | p99, ms | Cores per client | Member cores |
| --- | --- | --- | --- | --- | --- |
| embedded | 10 to 50 | 2.1 to 2.3 | 6 to 16 | 0.07 to 0.08 | 0.43 |
| etcd | 5 to 27 | 3.7 to 4.0 | 8 to 20 | 0.18 to 0.23 | leader 1.8 to 1.9, followers 0.7 to 0.8 |
| etcd, saturated machine | 26 to 143 | 13 to 25 | 65 to 128 | 0.16 to 0.21 | leader 1.1 to 1.5 |

After 170 s with a trim every 5 s, a member used 267 MiB of memory and 295 MiB of disk, of about
700 MiB written.

## Layout and idempotence

The log is the revision history of one key. Its version counts the writes, which gives every
subscriber an exact continuity check.

A create-if-absent marker per append was rejected on paper: markers must be deleted, and an attempt
that waits in a paused member's socket past that deletion is applied twice. Instead each writer has
a counter that a write must match. Nothing expires. The cost is two small keys per client start,
which are never collected.

## The etcd client

| Choice | Chosen | Alternative |
| --- | --- | --- |
| gRPC library | grpclib: 0.19, 0.18, 0.21 cores per client | grpc.aio: 0.25, 0.25, 0.25, at a similar latency |
| Member | leader: p50 4.3, 4.0 ms; 3.5 member cores | follower: 4.9, 4.9 ms; 4.0 to 4.6 cores |
| Catch-up of 10,000 records (one run each) | pages: 2.1 s, others wait at most 171 ms | historical watch: 1.9 s, 723 ms |
| `GOMAXPROCS` (one run each) | default: p99 8 ms | 4: 11 ms; 2: 19 ms for 18% less CPU; 1: 660 ms |

**Batching.** The first client (2f04ad7) sent one write per append. That was a wrong guess: at a load
average above 280 its median reached 2.8 to 8.5 s and appends timed out. The client now keeps two
writes in flight and batches the rest. On two cores with 5 clients and 800 appends/s, timed
alternately, it has p50 82, 93, 87 ms and p99 214, 248, 234 ms; the first client's subscribers fell
behind the trim point, 5 s or more, and all three of its runs aborted. Batching made positions
sparse, and its first version rejected a subscription from a position between two batches. The
conformance suite now covers that.

**Failover.** A slow call triggers status probes instead of a retry, and calls are repeated when the
leader changes. The figures are the worst latency of any record:

| Fault | Election timeout 300 ms | 200 ms (chosen) |
| --- | --- | --- |
| Leader killed | 353, 504, 576 ms | 258, 412 ms |
| Leader paused | 545, 554, 571, 603 ms | 277, 290, 347 ms |
| Leader killed, load average 129 to 145 | 1,993 ms | 1,013 ms |
| Follower paused | 24, 30, 125 ms | not measured |
| Leader isolated (network namespaces, 100 appends/s) | 445, 520, 604 ms | not measured |
| Leader cut from its peers only | 560, 569, 695 ms | not measured |
| Leader cut from the client only | 326, 402, 549 ms | not measured |

Twelve runs at 200 ms had no spurious election at load averages up to 459, nor had the 170 s run.
Behind a proxy that adds 80 ms per round trip, with an election timeout of 800 ms, p50 was 173 ms
and a paused leader cost 1.7, 1.8, 2.3 and 4.7 s.

## Fencing

Started on an empty disk beside a lagging member, plain etcd loses 100 of 100 acknowledged records.
The tests keep that as a control. Options:

- Rejoin at every start: safe, but nothing returns after a power cut of all members.
- Compare the disk with the latest signed header: that misses later acknowledged writes, and makes
  the log depend on its clients.
- Count starts: that misses a copy taken during the last run.
- **Chosen:** keep evidence outside the data directory, namely a marker's ctime and a counter that a
  monitor process advances every second and when etcd exits. An intact disk needs no peer's
  approval, so any majority restarts by itself.

A restore of both directories from one block-level snapshot is undetectable locally. So is a
block-level snapshot of the data volume from the last second before a power cut. A first start looks
like the loss of both directories, so it requires every other member to say that it is new too.

Three soaks of 170 s (etcd 3.4.16 twice, 3.4.23 once) applied 171 kills, pauses, wipes, old copies,
interrupted rejoins and crashes of all members, and lost or repeated none of 88,715 acknowledged
records. A fourth found the cancellation bug below. A restart takes 0.4 to 2.3 s. A rejoin takes 1
to 4 s, or 7 to 11 s in a third of cases, in which etcd's first start-up proposal times out.

## Library behavior that caused failures

- grpclib replaces a task's cancellation with its own error if the connection is lost at the same
  time. A monitor therefore outlived etcd and kept the lock. Each call now has its own task.
- Over its quota etcd rejects read-only transactions, so subscribers fall back to single reads.
- Over its quota etcd's used size does not fall after a compaction until something is written.
- New members that start together wait 1 s for each peer. Staggering them by 150 ms avoids that.

## Later change

In these measurements each replica was an etcd client. That client now runs in the members, behind
[a server](log-access.md) that watches once and fans out frames. It now
[uses only its own etcd](log-failover.md).
