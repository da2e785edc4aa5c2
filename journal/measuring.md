# Measuring a run against its limit

**Problem.** The benchmark printed means per stage. The first table of where the time goes needed a throwaway patch, and
showed what the means had hidden: the votes after the first 90% were 60% of a check. Nobody could say how far a run was from
its hardware's limit, and the main case, a model that needs thousands of separate machines, could not be run at all.

## The trace

| Option | For | Against |
| --- | --- | --- |
| Finer histograms in `/v1/status` | No new route, and they merge | No joint distribution, so they cannot say what the slowest tenth waited for |
| A file per gateway, as in the throwaway patch | Complete | A setting, a disk write on the loop, and no access from another machine |
| **The latest 2,048 traces in memory, and the last 10 s at `/v1/batches`** | Exact percentiles for the benchmark and the dashboard alike | A reader must poll. The report says so if it has under 95% of the batches. |

The histograms were not built. A batch's excluded members are 500 bytes at 4,000
nodes and change slowly, so a page holds only the newest bitmap. The benchmark joins it with the public log's invite indices and its
own record of pauses.

**Cost,** in CPU time on an Ice Lake core, with six committees of 26: 52 µs to build a report and 13 µs to record it. A gateway's
main process used 41 ms per batch in a small run, and the network 275 ms. Encoding a full page takes 1.8 ms, at most twice a second per frontend.
With all 2,048 traces in their windows, the live view adds 2.5 ms to a status call and 10 ms to an overview, which is cached likewise.

**Wrong guess.** The first test expected the skipped tasks to equal the gaps in the settled bitmap, and got 17 against 21. A member
that has timed out as a worker is skipped without a task. The trace counts tasks, because those are what costs CPU time.

**Bias.** Only settled batches have a trace. In a collapse, the tasks of batches that never settle show in `egress per answer` and in the CPU time alone.

## The emulated pool

| Option | Result |
| --- | --- |
| Delay the reply, as the former `SlowNode` did | The node's own queue and measurements see a fast machine, and dishonest nodes were not slow. |
| An engine that sleeps (8bcc2e4) | Right for every layer above it, but it needs the runner's thread. With steps of one request, the thread switches were estimated at 25 cores for 38,000 answers a minute. |
| **The runner asks its `Machine` how long a step lasted** | No thread, and the node's first estimate of its speed is slow too. |

Speeds are the log-normal quantiles at multiples of the golden ratio, not random draws. Two runs then have the same slowest node, and
200 nodes already have σ within 0.02 of 0.5. The machines of a distributed run all number their nodes from 0, so they repeat the same speeds.

## The limit

Each part is timed in CPU time, on all cores at once and in the same interval, because a sibling thread and the clock rate change it. That
happens after the run, so it cannot disturb it, and costs about 8 s. Stolen time is taken from the phase itself.

| Ice Lake, ms per answer | Dot products | Roots | Decryption | Transfer | Signatures | Total |
| --- | --- | --- | --- | --- | --- | --- |
| Shipped model, span 1, on 3 cores | 3.37 | 0.35 | 0.02 | 0.02 | 0.36 | 4.14 |
| MiniLM-L6, span 6, CUAD clauses, on 8 cores of a busy host | 117 | 10.3 | 0.00 | 0.03 | 0.14 | 127 |

- An encoder's cost follows its tokens. The manifest's guess of 5 bytes per token ignores the request ID that makes each text distinct,
  so the count comes from real activations of 64 texts at evenly spaced quantiles of the length.
- On loopback, transfer is negligible. Between machines with tunnels it was a quarter of the limit, and the tunnel's process uses that time. The distributed benchmark
  therefore counts the whole machine's busy time during one stream to its neighbor, after the network has stopped.
- The dot products of the shipped model took 16.5 to 21.8 µs per segment in runs on one shared host, so the limit itself varies by a third
  there. A kernel without `CONFIG_PARAVIRT_TIME_ACCOUNTING` would count stolen time as CPU time, and the limit would be too low by that share.
- The 34 executions are fixed, so that a scheduler cannot move its own limit.

## When answers are slow

With a stalling log member, answers took 2 s instead of 66 ms and the dashboard stayed green.

| Rule | Why not |
| --- | --- |
| p99 above 1 s | A large model is always amber. |
| A multiple of the normal p99 alone | The peak's 561 ms is over 10 times a lone request's 49 ms. |
| The median of the last hour as normal | A stall becomes normal once it has lasted as long as the gateway had been healthy. |
| **Above both 1 s and 4 times the median of the samples that were not slow, in 3 batches and 1% of the requests** | It misses a slowdown that stays under 1 s, and one that was there from the first start. |

The longest stage of a stall can be the queue, which fills behind the slow batches. It is named only if the batches themselves are near
normal. A draw waits for the log and then for the signers, so the gateway times its appends to tell them apart.

One run, on 3 busy cores with 20 nodes, etcd, a ledger and a light gateway, at 600 requests a minute. The processes were stopped for 1.3 of every 1.5 s, for 15 s.

| Stalled | p50, p99 at the ledger gateway, ms | Both gateways said |
| --- | --- | --- |
| Nothing | 210, 498 | Green |
| The log's leader, which another member then replaced | 199, 486 | Green |
| Two log members | 1,759, 4,213 | The draw waits for the log members |
| Two of three signers | 1,392, 4,459 | The settlement waits for the signers |

## Tracing's share in a real run

py-spy sampled both gateways' loops at 90,000 answers a minute on 16 Zen 5 cores. Building, recording and encoding traces had 5 of 1,945 samples: 0.3% of those loops, which are 6% of the network's CPU time.
Five samples are few, but 1% of the network's time would have been over 300.
