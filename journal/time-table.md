# Where the time goes

## The question for many machines

On one machine all roles share 32 cores, so it cannot show which role saturates first, nor the tail that
unequal machines add. How far is the main job from its limit on 256 cores, what do the batches wait for, and
does the removal of repeated work move that?

## Method

36 virtual AMD EPYC machines with 256 cores, about 3 ms apart, whose traffic passes through tunnels on the same cores. Eight with 4 cores ran
3 log members, 5 signers and 3 ledger gateways; ten with 8 ran a light gateway and a load generator; eighteen with 8 ran 4,000 nodes. Standard fault
mix with `withhold`, CUAD clauses, TLS and fsync. Every answer was verified and recomputed, and none was wrong.

    python -m benchmarks.distributed --strategy withhold --warm-up 15 --duration 30 \
        --rate 30000 --rate 300000 --rate 500000 --texts clauses.jsonl ...

The program prints these figures itself: [measuring](measuring.md).

## The first table

Commit 7947619, which has the measuring tools and otherwise the request path of 0.4.0. One run. The hosts took 32 to 40 of the 256 cores.

**The limit** is the usable cores divided by the least CPU time of an answer: 34 executions of 6 segments, at unit costs measured on these machines with all
cores busy. That is 8.32 ms: dot products 5.88, transfer 1.57, roots 0.45, signatures and pairings 0.40, decryption 0.03.

| Offered a minute | 30,000 | 300,000 | 500,000 |
| --- | --- | --- | --- |
| Certified | 100% | 99.5% | 92.8%, or 459,000 a minute |
| Limit of all usable cores; of the machines with nodes | 1,598,000; 871,000 | 1,574,000; 852,000 | 1,630,000; 883,000 |
| **Share of the limit** | 2% | 19% | **28%**; 52% of the node machines' |
| A request, p50 and p99 ms | 427, 806 | 859, 2,838 | 2,271, rejected |
| CPU ms per answer: nodes; operator | 35.4; 27.0 | 15.1; 4.1 | 12.2; 3.3 |
| Requests per batch | 13 | 156 | 240 |

| Milliseconds: half / 90% / 99% of the batches | 30,000 | 300,000 | 500,000 |
| --- | --- | --- | --- |
| Queue | 138 / 185 / 223 | 151 / 241 / 1,870 | 298 / 1,441 / 3,451 |
| Execute | 33 / 78 / 146 | 146 / 278 / 484 | 266 / 459 / 618 |
| Draw | 66 / 109 / 156 | 67 / 132 / 229 | 110 / 250 / 549 |
| Check: half of the votes are in | 20 / 46 / 84 | 78 / 140 / 218 | 142 / 247 / 396 |
| Check: 90% of the votes | 33 / 65 / 117 | 135 / 238 / 399 | 376 / 635 / 1,017 |
| **Check: the last vote needed** | 53 / 99 / 176 | 251 / 481 / 1,337 | **905 / 1,640 / 3,611** |
| Verify | 3 / 9 / 26 | 3 / 9 / 35 | 4 / 15 / 52 |
| Settle | 78 / 122 / 179 | 98 / 164 / 260 | 154 / 330 / 635 |

| Share of the machines' time at 500,000 | Computing | Kernel, mostly sending | Disk | Stolen | Waiting |
| --- | --- | --- | --- | --- | --- |
| Nodes | 62% | 9% | 0% | 13% | 16%, for tasks |
| Light gateways and load | 21% | 15% | 0% | 11% | 54%, for votes |
| Log members with a signer | 29% | 14% | 1% | 18% | 37%, for entries |
| Ledger gateways | 19% | 13% | 0% | 10% | 58%, for rounds |

The shares are the kernel's counters for the whole phase. What a role waits for is inferred from the stages.

**Why the last were last.** At 500,000 the tail after 90% of the votes is 58% of a check. Three node machines lost 34 to 41% of their time to their hosts
and were 4 to 7% idle, while the undisturbed ones were up to 27% idle. Over the run their nodes still cast 74 to 96% as many votes as the typical one, so they were in nearly
every committee. In 83% of the slowest tenth of the batches the last vote came from an extension, and 140 honest members that were not paused were excluded.
At 300,000 the tail is in the queue instead, in the first 5 s of the phase. At 30,000 the largest stage is the pacing of ten gateways' batches.

**What follows.** The node machines are 71% busy and 13% stolen, so they need less to do: 12.2 ms per answer against 8.3, of which 41.7 executions per
committee against 34 explain more than the engine does (33.3 µs per segment against 28.8). The tail needs the slow machines' work moved before the draw. No
operator loop is above 0.7 cores, so the ledger is not this job's limit yet, but 112 of the 256 cores run no node, which caps this layout at 54% of the limit.

## After the first removal of repeated work

Commit a449682 on the same machines, directly afterward: inputs compressed once, the tuned kernel, open `Accept` entries as columns, and the signer's fsync off
its loop. The scheduler is unchanged. One run, with 25 to 36 cores stolen, so differences of under a fifth prove nothing.

| Offered a minute | 30,000 | 300,000 | 500,000 |
| --- | --- | --- | --- |
| Certified | 100% | 100% | 98.3%, or 487,000 a minute: 28% of the limit |
| A request, p50 and p99 ms | 288, 853 | 735, 3,145 | 2,076, rejected |
| CPU ms per answer: nodes; operator | 33.2; 26.8 | 12.4; 3.9 | 11.8; 3.3 |
| Check, p50 ms: 90% of the votes; the last | 25; 42 | 96; 158 | 355; 831 |

The tail is as long as before, so CPU savings alone do not raise the sustained rate.
