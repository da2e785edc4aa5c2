# The operator's CPU time under rules version 4

## Problem

At 30,000 answers a minute the operator spent 12 to 15 CPU ms per answer, and the aim was 7.5. An idle network used 0.7 to 1.0 cores, and at 1,500,000 a minute
the loops of archives and signers were nearly full. The [earlier](round-cost.md) [entries](ledger-loop.md) had made each step cheaper. This one removes steps.

**The cost per answer did not fall against 0.4.0, and the aim is missed.** What the gateways' verifiers, the signers' loops and the log lost, the archive process and its hops had added.
The versions alternated on 32 cores of an EPYC with only AVX2, under `venire bench --nodes 4000 --strategy withhold --duration 10`. Rows without a unit are CPU ms per answer.

| | 0.4.0 | Version 4 |
| --- | --- | --- |
| The operator | 14.2, 13.8, and a collapse while the host withheld its cores | 13.7, 14.7, 13.7 |
| Batches a second | 22.5, 25.6 | 26.7, 25.0, 27.0 |
| p99, ms | 1,136, 757 | 533, 614, 480 |
| Gateways' and archives' verifiers | 1.44, 1.48 | 0.80, 0.83, 0.81 |
| Gateways' and archives' loops, with the key sets | 2.90, 2.79 | 3.60, 3.88, 3.51 |
| Signers' loops, with the key sets | 2.05, 1.95 | 1.73, 1.85, 1.66 |
| Signers' verifiers | 3.27, 3.41 | 3.49, 3.61, 3.62 |
| The log | 1.54, 1.46 | 1.33, 1.51, 1.27 |
| The operator at span 6, one run on the contended host | Collapsed | 12.2 |
| Idle cores with 512 nodes (`benchmarks/idle.py`) | 1.01, 0.91, 0.95 | 0.78, 0.73, 0.72 |
| A lone request's p50 there, ms | 65.3, 62.4, 61.1 | 68.8, 60.4, 59.1 |

## Where the time goes

One run of 4,000 nodes under `withhold` on 32 cores of an EPYC with only AVX2, at 27 batches of 18 a second. Verification was already skipped, and writes were merged, but with
an earlier rule for the clock readings. The causes are from a sampler driven by CPU time, in a network of 20 nodes. py-spy could not give them: on shared cores it samples a process that
was preempted at a `send`, and put 39% of an idle gateway into its pings, which have 6%.

| Process | CPU ms per batch | Causes |
| --- | --- | --- |
| Signers' verifiers | 69 | About 78% `Certify`, half each for the committees and for the workers with the draw. The rest recovers two rounds. |
| Gateways' main processes | 48 | The executor's 3 ms timer, and the replies |
| Relays | 39 | |
| Signers' loops | 33 | Receiving 28%, applying 24%, syncing and signing 14%, decoding 7% |
| Archives' loops | 21 | Receiving 43%, applying 29%, the feed and usage 7% |
| etcd | 15 | Linux, and Go's scheduler |
| Frontends | 14 | |
| Archives' verifiers | 13 | Two rounds each |
| Log servers | 11 | gRPC in Python 54%, heartbeats 16% |
| Gateways' verifiers | 4 | Joins, and the nodes that a short warm-up had left unproven |
| Key sets | 3 | |

I expected one or two large items among the loops. There is none: below those rows, no function has more than 7%.

## Leaving the signatures to the signers

A gateway verified six aggregates and the workers' sum, and then five signers verified the same. It now only adds the votes, which costs its loop as much as sending the jobs did.
With 20 nodes its verifiers fell to their idle 0.001 cores. The seven jobs are 8 ms of pairings per batch, and one of them was on each request's path.

| Option | Why not |
| --- | --- |
| One job for all six committees | It saves 3.5 of 6 ms, and adds 1.5 ms to each request. |
| Skip always | Each of 800 dishonest nodes could cost a batch. |
| Verify for a period after any invalid signature | Under churn, a new offender arrives every 20 s, so the period would never end. |
| **Verify until a node is proven, and for a doubling period after a rejection** | Chosen. A newcomer costs one job. |
| After a rejection, settle the same commit again | It saves the execution, but any gateway can append an invalid copy of a `Certify`, so two would be in flight. |

The price is a repeated batch when a proven node turns, which costs that node an hour's quarantine. An invalid entry requests no round, so on an idle network the gateway
learns of it only at the next heartbeat. Batches of heavy models are always verified, since they cost far more than the pairings.

## Merged writes

Each write is a Raft entry, a gRPC call, a message to every replica and usually a round. A member now merges the writes of its clients into one transaction, with one
comparison per writer. If that fails, or one write expires, each is made by itself as before, so no guarantee depends on the merge.

| Option | Why not |
| --- | --- |
| A ledger rule that cuts a round at every k-th write | It changes the rules, saves no write, and the last entries of a burst wait for a clock reading. |
| An interval set by the member's own rate | Three gateways on one member at the peak look like a member at the ceiling. |
| An interval set by the log's writes per second | Merging lowers that, so it would oscillate. |
| **An interval set by the log's records per second** | Chosen. It is zero up to about 40 batches a second. |

The gain at the ceiling is not measured here: it needs many gateways per member. Before the change, an archive's loop took 0.74 to 0.89 cores at 1,500,000 a minute, at about 200 rounds a second,
and a profile put somewhat over half of it on rounds, batches and messages. The interval there is about 35 ms, so the three members start at most 85 writes a second, unless one is full.

## Idle

An idle process pays 0.3 to 0.5 ms per wakeup. Cores of 20 idle nodes' operator on two shared Zen 5 cores, one run each, where repetitions differ by 0.05:

| Each row includes those above | Cores | |
| --- | --- | --- |
| Before | 0.81, 0.83 | |
| etcd's heartbeat of 40 ms, the members' of 100 ms while idle, aligned and merged clock readings, fewer reports and health checks | 0.65 | |
| Half the clients' checks while idle, and no poll of etcd without a call | 0.70 | Kept: wakeups of the Python loops fell from 1,100 to 935 a second. |
| Readings unaligned again but held for the next 100 ms, and health checks as before | 0.76 | Kept |
| etcd syncs its database once a second | 0.66 | Kept. 0.4.0 took 0.94 right afterward. |

**Aligning the clock readings failed a second time.** Log time then moves in steps of 300 ms, and an idle gateway gets a round only every 600 ms. A `DELETE` of an unbound ID waits for that, and took
0.65 s in the simulator. Holding a reading at the member gives most of the sharing, and under load the reading joins a gateway's write. Checking health and rate limits every 100 ms instead of 50 cost a
flood one of its 158 tokens, so both stay.

## Lookups

An archive gave reads 40 to 90% of its loop, and fell to 40% whenever a slice was late. Rounds need no such protection, because each iteration of the loop does all their waiting work. Reads
now get 0.5 ms per iteration. A miss also decoded its settlement three times and hashed the evidence for a tree of one leaf. That was an estimated fifth of it, which two runs on shared cores could not confirm.

**The aim of 5,000 a second is still missed.** With the first change, `benchmarks.archive lookups` got 2,440, 2,670 and 2,790 answers of 5,000 a second on the AVX2 machine, and 3,400 to 3,780 of 8,000.
The submissions beside 5,000 were 99.9 to 100% certified, at a p99 of 2.1 to 2.3 s, and half of those beside 8,000 timed out. The earlier 1,700 to 2,300 are from another day. An archive's loop stayed at 0.70 cores although reads were
rejected, so either it lacked a core or the gateway's own share for reads was the limit. I did not separate the two. On 16 shared Zen 5 cores with both changes, 2,800 and 3,300 were answered, but only 9 and 13% of the submissions.

The gateway's share is the next thing to test. It gets one slice of 1 ms per iteration of its loop, which at 30 ms per iteration is 3% instead of 15. `experiments/archive/late_read_slices.patch`
raises that to over 7% with a fake clock. It takes that time from a saturated executor, and I had no valid run of it with real processes, so it is not in the product.

1,000 tenants with rate limits, at 30,000 a minute on those 16 cores, still cost nothing: every request was certified, at 0.12 rounds each and a p50 of 136 ms, against 0.12 and 131 without limits.

## Not built

| Option | Gain per batch, of about 190 ms on Zen 5 | Why not |
| --- | --- | --- |
| blst's shared Miller loop (`experiments/shared_miller_loop.py`) | 6 to 9 ms. A signer's two checks took 4.2, 5.7 and 5.7 ms instead of 5.4, 7.3 and 7.4. | Only the undeclared exports of the ckzg wheel offer it, and every certificate would depend on them. |
| Signers delay the shares of an archive whose gateway awaits none | An estimated 9 to 12 ms | Each awaited round would carry two others, for about 4 ms of latency. Longer batch intervals buy nearly as much for that. |
| Two signers stand by | An estimated 20 ms | A round waits for the slowest of three, and a failure costs a timeout. |
| All committees sign one message over the six segments' hashes | An estimated 10 ms | A vote for one segment would count for another, unless each node has six keys. |
| A signer keeps the draw's signature from a `Certify` | An estimated 2 ms | |
| An archive writes its outcome rows on a thread | 3 µs per request | rocksdict's `write` holds the GIL. Sorting the keys, or a default column family, changed nothing. |
| It ingests them as table files from a child | The same | A second path to durability, for a tenth of the loop. |

## What stands in the way

The batch rate. On the machine of the first table, a batch interval of 87 ms instead of 60 gave 19.6 batches a second instead of 27.0, and 12.0 CPU ms per answer instead of 14.7. The p50
rose from 194 to 232 ms, and the p99 was 514 against 582. That is one run each. Extrapolated, 7.5 ms there would need about 8 batches a second, and a wait of up to 400 ms.
