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

Commit 7947619, which has the measuring tools and the node's backlog, and otherwise the request path of 0.4.0. One run. The hosts took 32 to 40 of the 256 cores.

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

## With the new scheduler

The question: does it raise the main job's rate on unequal machines, and does the emulated pool carry the peak once its cores are not the limit?

Commit d6dfa88 on 36 other machines with 256 cores, which are faster: the least CPU time of an answer is 5.1 to 5.3 ms. Six with 8 cores ran two light
gateways and a load generator each, and 22 the nodes. Each phase lasted 25 s. It alternated with 718f967 three times, and the hosts took 15 to 33 cores.
The figures of the two layouts are not comparable.

| Offered a minute | 718f967 | d6dfa88 |
| --- | --- | --- |
| 30,000: p50 ms; p99 | 236, 242, 239; 460, 539, 464 | 256, 229, 227; 531, 515, 482 |
| 30,000: the operator's CPU ms per answer | 26.0, 25.9, 26.9 | 27.3, 25.7, 26.3 |
| 400,000: p50; p99 | 571, 616, 587; 1,127, 2,143, 1,192 | 521, 496, 508; 1,174, 2,051, 1,399 |
| 400,000: the nodes' CPU ms per answer | 7.8, 7.8, 7.6 | 7.7, 7.4, 7.3 |
| 620,000: certified, % | 99.6, 100, 100 | **78.6**, 100, **82.5** |
| 620,000: p50; p99 | 989, 871, 940; 3,604, 1,976, 1,554 | 1,088, 654, 2,038; rejected, 1,111, rejected |

**The main job is no faster, and at 620,000 it is worse in two runs of three.** No phase from 400,000 up had a p99 under 1 s. In both bad runs the load generator
also lagged by about 70 ms, which the report marks as invalid. The good run and the first bad one:

| At 620,000 | Good run | Bad run |
| --- | --- | --- |
| Goodput; the limit; its share | 620,000; 2,824,000; **22%** | 580,000; 2,690,000; 22% |
| Queue, ms: half / 90% / 99% of the batches | 106 / 183 / 219 | 160 / 2,672 / 4,899 |
| Execute | 168 / 256 / 375 | 219 / 428 / 690 |
| Draw | 52 / 90 / 144 | 88 / 164 / 312 |
| Check: half of the votes are in | 58 / 95 / 144 | 74 / 161 / 307 |
| Check: 90% of the votes | 90 / 142 / 213 | 122 / 270 / 460 |
| Check: the last vote needed | 141 / 251 / 403 | 243 / 539 / 989 |
| Verify | 5 / 20 / 54 | 8 / 54 / 236 |
| Settle | 77 / 118 / 175 | 113 / 187 / 340 |
| Node machines, %: computing, kernel, stolen, waiting | 38, 11, 9, 43 | 34, 11, 13, 43 |
| Light gateways' machines | 36, 20, 8, 36 | 43, 21, 10, 26 |
| Machines with a log member and a signer | 35, 14, 3, 47 | 32, 15, 9, 44 |

The disk took at most 1%. The nodes mostly wait, so coordination is now the limit and not their CPU time. In the bad runs the machines of the gateways compute more for fewer
answers, and even the verification, which never leaves the machine, slows down. Those machines that lost 18 to 28% to their hosts had the least idle time. My guess, which is
not tested: a gateway that falls behind counts its own slowness as queueing, closes its window and rejects, and the rejections and the clients' repeats then cost its frontends
and the generator on the same cores more than answers would. The previous executor kept a longer queue and got through. A run with the generators on machines of their own would tell.

**What stands in the way:** that instability; the six serial hops of a full batch, which are its longest stage; 42 executions per committee against 34; and a light
gateway's loop, which uses 0.6 cores per 50,000 a minute, so that 80 of the 256 cores run no node.

### The emulated pool

`--segment-ms 16 --rate 30000 --warm-up 20 --duration 300` on the same machines, one run. The nodes' speeds are emulated.

| | |
| --- | --- |
| Certified | All 149,797: 47% of the pool's limit of 63,226 a minute |
| A request, p50 and p99; the worst 5 s | 2,011 and 3,318 ms; 4,496 |
| Queue; execute; draw; verify; settle, p50 ms | 101; 399; 36; 3; 44 |
| Check, p50 ms: half of the votes; 90%; the last | 268; 683; 1,056 |
| Tasks per committee | 50.2: 44.2 signers, 2.6 skipped, 1.4 unused and 2 workers |
| Honest members that were excluded and not paused | 526, which is the balancing |

The signers are that many because the eligible set is near its floor. Batches had 9 requests, and the operator's machines were half idle.

## Rejections beside idle nodes

The question: do the rejections at 620,000 a minute remain when the load generators have machines of their own, and what fills the gateways' processes at that rate?

Commit e193acb on 36 slower machines (the least CPU time of an answer is 8.0 ms, and the limit about 1,750,000 a minute). One run of 25 s each, with 20 to 55 cores stolen.

| Layout | Offered a minute | Certified | Goodput | Node machines idle |
| --- | --- | --- | --- | --- |
| As above | 400,000; 620,000 | 86%; 67% | 349,000; 408,000 | 42% at 400,000 |
| Generators on two machines of their own | 620,000; 800,000 | 60%; 53% | 383,000; 466,000 | 38% at 620,000 |
| The same, with 718f967 | 620,000; 800,000 | 62%; 65% | Not reported | |
| 16 gateways, each on a machine with nodes | 400,000; 550,000 | 86%; 64% | 348,000; 364,000 | 35% |
| 10 gateways and 63 caches | 400,000; 550,000 | **8%; 24%** | 34,000; 136,000 | 34 to 40% |

**My guess was wrong.** Separate generators change nothing, and 718f967 rejects as much on these machines. The reports show three other causes:

- Every node machine cast the same number of votes, 189 to 197 a node, although a segment took 25 to 48 µs and the hosts took up to 33%. The slowest were 14 to 22% idle and set each check's tail, so the pool
  ran at their rate. Only 18 honest members were excluded.
- With 16 gateways, the median batch queued for 182 ms while 36% of the requests were rejected. So some gateways served their whole share, and others stayed at a small window.
- A machine with two gateways sent over 3 Gbit/s, which filled 73% of its tunnel's core. Caches should relieve that, but 29% of their fetches missed.

MiniLM at span 6, with 3 gateways and the nodes on 224 cores, collapsed at 30,000 a minute, a third of its limit of 88,000: 63% certified, 70 tasks per committee, and 480 honest members excluded.

The next questions: do a window that allows for the gateway's own lag and balancing by response time end those rejections and MiniLM's collapse? And which role limits a small pool under rules version 4?

### Busy hosts

On 36 machines of the slower kind, at 400,000 a minute with the generators apart. One run each. The hosts took 40 to 69% of several machines, so the rows compare poorly.

| Version | Cores stolen | Certified | Goodput | Tasks per committee | Requests per batch |
| --- | --- | --- | --- | --- | --- |
| A first [window by Little's law](window.md) | 30 | 54% | 227,000 | 51.6 | 99 |
| The same, never below three full batches | 35 | 81% | 316,000 | 41.1 | 226 |
| 718f967 | 40 | 70% | Not reported | | 221 |
| 83b1074, whose window ignores the log's delay | 64 | 42% | 184,000 | 44.8 | 164 |

A small window makes small batches, which cause skips, which enlarge the committees. The final window therefore tolerates more delay below three full batches. It has not run on such hosts.

### Quiet hosts

On 36 machines whose least CPU time per answer is 5.1 ms, with 10 to 25 cores stolen. Twelve light gateways shared six machines, the generators had two, and the nodes twenty. One run of 25 s each.

| Offered a minute | 718f967: certified %; p50, p99 ms | Now | Commit |
| --- | --- | --- | --- |
| 300,000 | 100; 511, 1,228 | 100; 472, 1,390 | 039dfcb |
| 500,000 | 100; 783, 1,555 | 100; 627, 1,186 | 039dfcb |
| 620,000 | 99.9; 2,475, 7,650 | 99.4; 2,821, 11,974 | b928350, before a rebase |
| 800,000 | 75; 3,898 | 79; 2,801 | The same |

| On the same machines | Result |
| --- | --- |
| MiniLM at 30,000 a minute | All certified, p99 828 ms, 43 tasks per committee. Its collapse was on machines of half the speed, where 30,000 is a third of the limit. |
| MiniLM at 55,000, a third of the limit here | All certified, p99 5.7 s, 49 tasks. The node machines were 3% idle, so the tasks and the engine are the limit. |
| Rules version 4, 128 nodes, span 6, bulk calls | All of 1,016,000 a minute for 15 s, p99 811 ms. A signer's loop used 0.53 cores and an archive's 0.62. |

Before batches kept their order of admission, that small pool gave 731,000 a minute on the busy hosts: a shuffled batch cost every replica one outcome run per request.

## One gateway per machine

Both versions stopped near 620,000 a minute with a third of the node machines' time idle, and a check's last vote came 540 ms after its median one. A batch of 250 sends 60 MB at once, so I suspected the tunnel of
a machine with two gateways. The same machines then ran 20 light gateways, each beside 137 nodes, and six machines with only nodes. The runs are in their order.

| Version | Offered a minute | Certified, % | p50, p99 ms | Cores stolen |
| --- | --- | --- | --- | --- |
| b928350, before a rebase | 500,000; then 700,000 | 100; 100 | 537, 1,266; 588, 1,338 | 20; 15 |
| 718f967 | 700,000 † | 97.5 | 1,979, rejected | 17 |
| fb790db | 700,000; then 850,000 † | 100; 98.6 | 777, 3,449; 850, rejected | 20; 14 |
| 718f967 | 700,000 †; then 850,000 † | 100; 88.6 | 920, 2,975; 2,303, rejected | 15; 11 |
| fb790db, for 5 minutes | 600,000 | 100 | 570, 1,707 | 16 |

† The generator lagged by over 50 ms, which the report marks as invalid.

The layout alone raised the saturation from about 620,000 to 820,000 a minute, and cut a full batch's execution from 351 ms to 80. The code's own gain is about a tenth, from one pair of runs.

The table for the run of 5 minutes, whose 3,105,726 answers were all verified and recomputed:

| | |
| --- | --- |
| The limit, at 5.14 ms per answer on 240 usable cores | 2,820,000 a minute; **21%** of it was offered and reached |
| A request, p50, p99; the worst 5 s | 570, 1,707; 3,939 ms |
| Queue; execute; draw, ms for half / 90% / 99% of the batches | 157 / 242 / 340; 66 / 114 / 256; 62 / 125 / 210 |
| Check: half of the votes; 90%; the last one needed | 55 / 93 / 177; 87 / 147 / 282; 130 / 228 / 462 |
| Verify; settle | 3 / 9 / 27; 81 / 143 / 234 |
| CPU ms per answer: nodes; operator | 7.7; 3.1 |
| Tasks per committee, with 2 workers | 42.2 |

| % of the machines' time | Computing | Kernel | Disk | Stolen | Waiting |
| --- | --- | --- | --- | --- | --- |
| A light gateway and nodes | 41 | 16 | 0 | 7 | 36, for tasks |
| Nodes | 47 | 13 | 0 | 5 | 35, for tasks |
| A log member and a signer | 41 | 15 | 1 | 4 | 38, for entries |
| A ledger gateway | 25 | 16 | 0 | 6 | 53, for rounds |

In the slowest tenth of the batches every stage but the queue took about twice as long, and 29% got their last vote from an extension. The slowest seconds lie between 197 and 215 s. I did not find their cause.

**What stands in the way of a p99 of 1 s:** the pacing of 20 gateways, which is the longest stage, and those slow seconds. **Of half the limit:** an answer costs 10.8 CPU ms against 5.14, so even full machines would reach
only 47%. The operator takes 3.1 of that, and 42 tasks against 34 explain 1.5.

## Rules version 4 at full size

The questions: which process limits a small pool at 1,500,000 a minute, and the main job at 700,000? Does version 4 change the main job's table? And do fewer gateways shorten its queue?

After the savings per task and per round: which rate holds a p99 of 1 s for 5 minutes, against 718f967 on the same machines? Do MiniLM and BERT-base reach 40% of their limits? And how soon do answers
resume after a mass failure, when the exiting processes do not share the operator's cores?

### Before the savings

Commit 8de3c08 with rules version 4, on Zen 5 with 7 to 17 cores stolen. One run each.

| Job | Result |
| --- | --- |
| 600,000 a minute for 30 s, 20 gateways | All certified; p50 497 and p99 1,014 ms; 19.5% of the limit; 41.5 tasks per committee; 10.5 CPU ms per answer |
| The same with 14 gateways | p50 488 and p99 1,097 ms. The queue fell from 154 to 131 ms, and the other stages rose. |
| A small pool at span 6, 1,480,000 a minute for 25 s | All certified, p99 1.9 s. A draw and a settlement took 220 ms each, because the signers shared 4 cores with the log. |
| 1,500,000 with the signers on machines of their own | All certified, p99 15 s. The host took 34% of one archive's machine, that archive fell behind, and its light gateways stayed with it for seconds. Afterward the p99 was 0.7 s. |
| BERT-base, 6,000 and 8,500 a minute | 29% of the limit at a p99 of 5.4 s; saturated at 38%, with 44.7 tasks per committee |

A light gateway's main loop took 0.41 cores for 500 requests a second, and 45% of its samples were inside the event loop itself: small messages and their wakeups. A signer's loop took 0.65 to 0.93 cores at 1,500,000.

### The first savings made saturation worse

| Version, on Zen 4 with 23 to 35 cores stolen | Offered a minute | Certified | Tasks per committee | Honest running members excluded |
| --- | --- | --- | --- | --- |
| 24fe746, which excludes a member for a late promise | 450,000; 600,000 | 100%; 100% | 50.6; 50.2 | 614; 664 |
| 48c3301, which under congestion does so only after a second one | 520,000 | 100% | 44.2 | 202 |
| That without any balancing | 520,000 | 92.5% | 50.9 | 158 |

One run each, and the generators, which shared machines with nodes, lagged in all of them. I had guessed that balancing only adds work on equal machines. Hosts that take a third of a machine make them unequal, and without
it the skips doubled. MiniLM on 24fe746 reached 35% of its limit at a p99 of 2.7 s, and 41% at 6.5 s with its node machines 3% idle.

### Against 0.4.0

Commit f03e468 alternated with 718f967 on 36 other Zen 4 machines, with 20 light gateways and the generators apart. Each phase lasted 20 s, and the dishonest nodes turned in the first. No answer was wrong.

| | 718f967 | f03e468 |
| --- | --- | --- |
| 350,000 a minute: certified, % | 92.8, 87.7 †, 88.4 † | 100, 100, 100 |
| p50; p99, ms | 1,131, 1,001, 1,449; rejected | 595, 1,115, 835; 1,987, 3,166, 3,439 |
| Cores stolen | 39, 32, 39 | 29, 42, 38 |
| 600,000 a minute: certified, % | 76.4, 65.3 †, 65.8 | 100, 81.4 †, 90.3 † |
| The nodes' CPU ms per answer | 12.1, 13.0, 12.4 | 11.5, 12.5, 12.6 |
| Idle cores | 78, 83, 85 | 55, 54, 46 |
| Cores stolen | 32, 36, 33 | 22, 35, 32 |

† The generator lagged, which the report marks as invalid.

The gain is from using idle cores, and hardly from cheaper answers. The best run had the least stolen time. Its table, at 600,000 a minute:

| | |
| --- | --- |
| The limit, at 8.31 ms per answer on 234 usable cores | 1,724,000 a minute; **36%** of it was reached |
| A request, p50 and p99 | 1,225 and 3,585 ms |
| Queue; execute; draw, ms for half / 90% / 99% of the batches | 138 / 416 / 1,390; 273 / 524 / 1,017; 81 / 170 / 362 |
| Check: half of the votes; 90%; the last one needed | 107 / 215 / 396; 211 / 396 / 660; 427 / 804 / 1,264 |
| Verify; settle | 0 / 5 / 56; 111 / 219 / 404 |
| CPU ms per answer: nodes; operator | 11.5; 3.1 |
| Tasks per committee, with 2 workers | 42.5 |

| % of the machines' time | Computing | Kernel | Disk | Stolen | Waiting |
| --- | --- | --- | --- | --- | --- |
| A light gateway and nodes | 60 | 15 | 0 | 10 | 15, for tasks |
| Nodes | 72 | 12 | 0 | 4 | 13, for tasks |
| A log member and a signer | 36 | 15 | 1 | 9 | 39, for entries |
| A ledger gateway | 26 | 15 | 0 | 12 | 47, for rounds |

**Why the last were last.** Half of a check is the wait after 90% of the votes. Four node machines lost 25 to 54% of their time to their hosts and were 6 to 8% idle. The worst two cast 149 and 201 votes a node against
about 265, so balancing moved some of their work, but each still ran a gateway. In the slowest tenth of the batches, 52% got their last vote from an extension.

**What stands in the way.** The node machines are now full, so only cheaper answers raise the rate: 14.6 CPU ms against 8.3 caps it at 57% of the limit, and the idle time of the operator's 48 cores takes another part.
Of the 6.3 ms, the operator has 3.1, the 8.5 extra tasks about 2.3, and a task's own overhead the rest. A p99 of 1 s needs hosts that take far less than these: at 21% of the limit it was still 2 s.

### A collapse of the small pool

Commit ee30d70 on Zen 4 with 19 to 23 cores stolen: 105 nodes at span 6, 16 light gateways, and bulk calls of 250. One run.

| Offered a minute | Certified | Queue; draw; check; settle, p50 ms | Node machines idle | The three archives' loops, cores |
| --- | --- | --- | --- | --- |
| 1,100,000 | 94.6%; the rest timed out | 88; 119; 1,077; 134 | 12% | 2.07 |
| 1,500,000, directly afterward | **2.3%** | 6,088; 1,920; 1,115; 3,151 | 60% | **2.99** |

The nodes were the limit at first. Once a backlog stood, every archive's loop filled, the gateways became unready, and the nodes idled. No answer was wrong. My guess is that items which wait are bound, read and refused one by one
at the archives, which costs more than certifying them. So the ceiling after the merged writes is not measured, and this overload needs a fix first.

A second run offered 1,500,000 for 55 s from the start, and did not collapse: 86.6% were certified, at a p50 of 12 s, 13% were rejected, and 1,877 requests were refused. Its certificates were not checked. An archive's profile of 6 s had
23% in applying rounds, 14% in following them and 12% in the feeds. It also had 8% in `Takeover.adopt_requests`, although no gateway had been stopped, so the ledger gateways seem to adopt the backlog of live ones. That is the first lead.

MiniLM on that commit and those machines certified all of 34,000 a minute for 45 s: 38% of its limit, at a p99 of 4.2 s, with 43.7 tasks per committee.

### One machine

[The manual](../docs/performance.md#steady-load) has three alternations of 70e4dd3 on 32 cores with only AVX2. 718f967 certified all of 40,000 a minute, and 66 to 82% of 60,000. At 60,000, an answer now costs 27 CPU ms against 33 to 36, of which
the nodes have 21 against 25 to 28. At 30,000 and 40,000 the operator's cost is no lower: 13.8 to 14.0 ms against 13.5 to 14.3, and 10.9 to 11.2 against 10.6 to 10.7.

## The release's runs

The questions, which one machine cannot answer: which rate holds a p99 of 1 s for 5 minutes on 256 cores, and what makes its slow seconds? Does the emulated pool hold for 5 minutes at 48 executions?
Do the three sites keep a p99 of 1 s on 400 Mbit/s? Does the small pool survive its overload, and where is its ceiling? Which share do MiniLM and BERT-base reach? And do the promises hold through power cuts, a lost site and an empty disk?

Every run below had 36 Zen 4 machines with 256 cores, and is a single one. All answers were verified and recomputed, and none was wrong. The three sites have [their own entry](three-sites.md), and so has [the check](independent-check.md).

### The main job on 256 cores

Twenty light gateways each shared a machine with 137 nodes, six machines had 210 nodes, and two had the generators. At 70fd7a0, with 26 cores stolen, 90 s of 600,000 a minute gave 98.4% at a p50 of 1.56 s, and the generators lagged.
Commit fc62d43 ran on other machines with 19 stolen, twice the generator processes and 40,000 open connections, so the two do not show a gain.

| fc62d43, 30 s each | 400,000 a minute | 600,000 |
| --- | --- | --- |
| Share of the limit of 1,700,000 (8.44 ms per answer on 237 usable cores) | 23.5% | **35.3%** |
| A request, p50 and p99, ms; all were certified | 560, 1,665 | 981, 2,609 |
| Queue, ms for half / 90% / 99% of the batches | 128 / 260 / 434 | 140 / 291 / 709 |
| Execute | 99 / 189 / 413 | 238 / 448 / 812 |
| Draw | 58 / 102 / 299 | 61 / 132 / 228 |
| Check: half of the votes | 52 / 101 / 203 | 96 / 168 / 312 |
| Check: 90% of the votes | 81 / 154 / 355 | 178 / 294 / 558 |
| Check: the last vote needed | 134 / 257 / 583 | 359 / 621 / 988 |
| Settle | 76 / 117 / 202 | 91 / 166 / 285 |
| CPU ms per answer: nodes; operator | 13.1; 4.5 | 11.8; 3.3 |
| Tasks per committee | 43.7 | 42.2 |
| A gateway and nodes, %: computing, kernel, disk, stolen, waiting for tasks | 46, 14, 0, 8, 33 | 61, 15, 0, 8, 16 |
| Nodes | 52, 11, 0, 5, 32 | 71, 12, 0, 7, 11 |
| A log member and a signer, waiting for entries | 40, 15, 1, 5, 40 | 39, 15, 1, 3, 43 |

**Why the last were last.** At 600,000 the node machines are 84 to 89% full, so a task waits for a core: six hops with 40 ms of arithmetic take 238, and half of a check is the wait after 90% of the votes. In the slowest tenth of the batches, 58% got their last vote from an extension.

**What stands in the way.** An answer costs 15.1 CPU ms against 8.4. The operator has 3.3 of the difference, the eight extra tasks per committee about 2.3, and a task's own overhead the rest. A profile of one machine had 43% of its busy time in the kernels of the model,
26% in the operating system, which includes the tunnel between the machines, and 15% in the interpreter. No single item above 4% remained.

### Imported models

The earlier layout gave the operator 32 cores, of which it used 7, while the limit counts them all. The last three rows put it on 16, and nodes on the rest. That is a gain of the layout alone, of 7% more node cores.

| Model and commit | Stolen | Timed | Offered a minute | Share of the limit | p50, p99 ms | Tasks per committee | Nodes' CPU ms per answer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MiniLM, 70fd7a0 | 17 | 40 s | 36,200; 99.94% certified | 41.9% | 3,340, 7,074 | 45.4 | 338 |
| MiniLM, b4295e9 | 20 | 45 s each | 31,000; 34,200 | 36.9; 40.1% | 994, 2,620; 1,244, 2,782 | 42.0; 41.3 | 303; 300 |
| MiniLM, 2169633 | 8 | 300 s | 35,400 | **41.0%** | 764, 1,779 | 39.0 | 270 |
| BERT-base, b4295e9 | 11 | 300 s | 4,400 | **40.8%** | 861, 2,530 | 42.1 | 2,299 |

In the two long runs the node machines were 29 and 23% idle. Half of the limit would need all of that time, or committees nearer to 34.

### The emulated pool, and the small one

At 1c25c2e, with 38 cores stolen, the emulated pool certified all 150,279 requests of 5 minutes, at a p50 of 2,147 and a p99 of 4,146 ms. That is 47.8% of its limit, with 46.9 tasks per committee. The median check took 1,251 ms: 296 for half of the votes, and 720 for 90%.

With [the fix of the bulk overload](bulk-overload.md), 6618d9b repeated the pair of rates that had collapsed: 93.7% of 1,100,000 a minute and 81.6% of 1,570,000 were certified, with no refusal or timeout. The goodput of 919,000 is that of the 105 nodes, and an archive used 0.79 cores.
The ceiling of 1,500,000 at a p99 of 1 s needs about 155 Zen 4 cores for the nodes alone, and was not run.

### One Zen 5 machine

Commit 2169633, with 4,000 nodes under `withhold`. A probe of 12 s per rate gave a p99 of 2.0 s at 140,000 a minute, during which the dishonest nodes turned, saturation at 158,000, and 134,000 of goodput at 200,000 offered. [The manual](../docs/performance.md#steady-load) has three alternations with 718f967.
At 130,000 the p99 is about half of that release's. At 30,000 it is no better, and the median is 1 to 34 ms worse. The table for 5 minutes at 140,000, whose 735,680 answers were all verified and recomputed:

| | |
| --- | --- |
| The limit, at 4.02 ms per answer on 31.8 usable cores | 475,000 a minute; **29.5%** of it was reached |
| A request, p50, p99; the worst 5 s | 521, 991; 1,390 ms |
| Queue; execute; draw, ms for half / 90% / 99% of the batches | 69 / 120 / 195; 121 / 189 / 267; 37 / 64 / 99 |
| Check: half of the votes; 90%; the last one needed | 70 / 117 / 181; 119 / 181 / 254; 149 / 239 / 420 |
| Verify; settle | 0 / 3 / 21; 60 / 95 / 136 |
| The machine, %: computing, kernel, disk, stolen, idle | 76, 8, 0, 1, 15 |
| CPU ms per answer: nodes; operator | 7.7; 3.4 |
| Tasks per committee, with 2 workers | 41.2 |

The last batches were last because their members waited for a core: half of the slowest tenth got their last vote from a slow member, and 41% from an extension.

**What stands in the way of 200,000.** The machine is busy, so each answer must cost less: at most about 8.2 ms instead of 11. An execution takes 31 µs in a node, against 20.3 in the engine alone and 16.1 for its dot products, and there are 247 of them instead of 204.
The operator's 3.4 ms are spread over a dozen kinds of process, of which the largest has 0.7. The last changes to a node's task gained 4%, and [a queue for the cores](core-queue.md) nothing.
