# The order in which nodes share a machine's cores

## Problem

On a saturated machine, a batch's six workers took 264 ms for about 25 ms of arithmetic, and a check's last vote came two to three times as late as its median one.
Hundreds of checks are runnable at once, in one run queue per core, and the workers and gateways wait among them. One core in 16 stayed idle even in an overload,
mostly one to three cores at a time, which suggests imbalance and not a lack of work. Would a better order raise the rate that holds a p99 of 1 s?

**Any gain here would help only nodes that share a machine,** so benchmarks and no volunteer.

## Method

16 Zen 5 cores ran 2,000 nodes and two gateways under the standard fault mix with `withhold`. A shared flag switched the variant between phases of 7 to 9 s in one network.
Other jobs used the machine's other 16 cores, so equal phases differ by up to twofold. The first phase, in which the dishonest nodes turn, is left out. Each cell lists its phases in order.

## Linux's own policies

At 90,000 a minute.

| Nodes | Execute, p50 ms | Draw and settle, p50 | Check, p50 | A request, p99 |
| --- | --- | --- | --- | --- |
| **`SCHED_BATCH` at niceness 10** | 265; 344 | 136; 177 | 476; 688 | 3,163; 2,750 |
| `SCHED_IDLE` during a check | 135; 154 | 78; 83 | 1,168; 1,513 | 7,461; 5,264 |
| Niceness 19 and a slice of 12 ms | 318 | 124 | 932 | 3,199 |

Lower weights speed up everything but the checks, whose stragglers then starve.

## A queue in user space

In `core_queue` (experiments/archive), a short check waits in a machine-wide FIFO queue for a lease on one of the cores, and a worker starts at once. A pipe holds the queue, and a datagram passes the lease.
Nothing is locked, because nodes are paused and killed at any moment. A System V semaphore was rejected on paper: it blocks the node's loop, and outlives a killed cluster.

| Offered a minute | Variant | Execute, p50 ms | Check, p99 | A request, p99 |
| --- | --- | --- | --- | --- |
| 90,000 | No queue | 174 | 866 | 1,226 |
| | The queue; with 1.5 leases per core; with 0.75 | 158; 196; 200 | 504; 583; 629 | 1,016; 1,173; 1,194 |
| | The queue, at niceness 19 | 156 | 847 | 1,336 |
| 96,000 | No queue | 208; 264 | 748; 1,151 | 1,334; 1,883 |
| | The queue | 223; 232 | 971; 846 | 1,769; 1,582 |
| | The queue, with a slice of 10 ms, and frontends that poll every 20 ms | 244 | 877 | 1,722 |
| | At least 280 ms between partial batches; the same with the queue | 289; 234 | 1,034; 715 | 2,018; 1,663 |
| 92,000, a later commit | **No queue** | 63; 120 | 217; 324 | **537; 778** |
| | The queue | 85; 94 | 247; 335 | 564; 781 |
| | The queue, and each holder pinned to its core | 84; 100; 308 | 310; 328; 1,706 | 579; 636; 2,656 |
| | That, under `SCHED_IDLE` | 83; 138 | 263; 1,155 | 534; 1,488 |
| | The queue, under `SCHED_IDLE` | 108 | 850 | 1,058 |

## Decision

The product has no queue. Its first pairs looked like a gain of a fifth, and the last run showed none. It cost a node 0.2 to 0.5 ms per answer there, probably because each task then starts twice with cold caches.

Wrong guesses:

- That the workers' wait behind checks is most of the execute stage. With workers first it hardly changed. Only `SCHED_IDLE`, which also lets the gateway and its relays preempt nodes, halved it.
- That the idle core could be recovered. With pinned holders, 1.0 cores were still idle in two phases of three.
- That fuller batches would free cores. At 210 requests instead of 180, the CPU time per answer did not fall by more than the noise.
