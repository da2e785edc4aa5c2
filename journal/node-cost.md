# The cost of a checker's task

## Problem

Nodes spend two thirds of the system's CPU time. In a full run an execution cost 41 µs, against 16 µs
for the kernel alone on a warm core. The first guess was cold caches, since a core switches to
another of its hundreds of nodes for every task.

## Method

`benchmarks/node.py` forks 360 to 480 production nodes onto 4 cores behind a real relay, and reads
their CPU time from the kernel. The machine's other cores and its host were saturated, so absolute
times are up to twice those of an idle machine, and repeats differ by 30%. `experiments/node_variants.py`
therefore runs all variants at once, on different nodes. Two identical groups differed by up to 2.5%.

A task cost about 610 µs plus 39 µs per request (646, 1,413 and 2,967 µs at 1, 20 and 60 requests).

| Share of a node's time in `perf`, before the change | 64 requests |
| --- | --- |
| The model's kernel | 61% |
| The interpreter | 12% |
| OpenSSL: SHA-256 and TLS | 8% |
| Signing, and the square root that uncompresses a vote | 6% + 1% |
| Copies and allocation | 5% |
| Linux | 3% |
| Zstandard | 2% |

The guess was mostly wrong. The kernel took about 40 µs per execution at 20 requests and at 64, so
its cost is per request, whereas loading the weights would be per task. The likely cause, which this
machine cannot confirm, is that busy virtual CPUs share physical cores.

## Options

Microseconds per task, each variant alone, in two runs per batch size.

| Variant | 20 requests | 64 requests | Result |
| --- | --- | --- | --- |
| `hashlib`, one call per leaf and tree node | 1,904; 2,065 | 4,473; 4,028 | Before |
| **16 SHA-256 instances in vector lanes** (mean of two groups) | 1,752; 1,996 | 4,049; 3,600 | **Kept: 3 to 11% less** |
| That, and `malloc` retains freed memory | 1,848; 1,956 | 4,067; 3,678 | No gain: 1.4 page faults per task |
| That, and one buffer instead of an object per activation | 1,832 (second run) | 3,722 | Within the noise, and ties the node to one model |
| That, and no dispatch, limits or counters | 1,842 (second run) | 3,770 | Within the noise |
| That, without signing | 1,511; 1,605 | 3,899; 3,486 | A bound, not an option |
| That, without the model | 945; 1,035 | 1,519; 1,286 | A bound, not an option |

One root of 64 leaves, warm, takes 49 µs with AVX-512 and 94 µs with AVX2, against 130 µs with `hashlib`
and SHA-NI. With AVX2 it only ties at 20 leaves. Fewer than 8 leaves, unequal lengths and CPUs
without AVX2 use `hashlib`. Compiling the kernel adds 0.8 s to a node's start.

A warm signature takes 66 µs to hash to the curve, 91 µs to multiply and 27 µs to uncompress. The
gateway cannot hash for the nodes, since a node that signs a point that it did not derive signs
anything. pyblst exposes no affine coordinates, so the square root stays.

## Relays: one encryption per task

A relay spent 83 µs per task of 20 requests, and 269 µs at 64: about 5% of what the node spends.
Linux took 45% of that, the interpreter 19%, and OpenSSL 23%. Sending one shared ciphertext beside
TLS could therefore save about 1% of the path, and the node would spend about as much on the hash
that must then authenticate it. It was not built for direct delivery. Through [caches](caches.md), a
task is encrypted once anyway.

## Long tasks

A thread for every task would add context switches to tasks of one millisecond, and a stack to each
forked node. A task goes to a thread only if the manifest bounds it above 2 billion
multiply-accumulates; the kernels release the GIL. Short tasks overtake it on the event loop.

## Limits

Version 1 declined tasks at the CPU limit, which a gateway cannot tell from withholding. A node now
withdraws its models, and still answers for 2 s, because a commit may already count on it. A dishonest
node gains nothing by that: while it lists no model, it is in no eligible set.

## The transport's share

`benchmarks.node --nodes 160 --rate 1000` with VNNI, on a saturated machine: 1,146 µs per task of 20
requests in a node, and 128 µs in the relay. In `perf`, a node spent 35% in the compiled kernels, 24% in
the interpreter, 21% in signing, 8% in Linux, 3% in OpenSSL, 3% in Zstandard and 1% in uvloop. A free
transport would therefore save at most an eighth of a task, most of it system calls and scheduling. No
change was made. Larger batches are the remedy for the cost per task.

## A forked node's first task

A lone request on 4,000 nodes spent 17 to 22 ms in its check. A trace of context switches showed tasks
of 2 ms, and `perf` a third of the nodes' time in allocating pages. The local launcher forks its nodes,
and on an idle network many tasks are a node's first, which copies every page that it writes.

| 210 nodes, one request per task, side by side; two runs | First task, µs | Its page faults | Third task, µs |
| --- | --- | --- | --- |
| Before | 2,258; 2,004 | 125; 123 | 652; 589 |
| **The fork runs sample tasks before it joins** | 875; 886 | 15; 19 | 609; 600 |

| `venire bench --scenario idle`, one run each | p50, ms | Execute | Check | PSS per node, MiB |
| --- | --- | --- | --- | --- |
| Before, with a profiler attached for part of the run | 54.1 | 9.1 | 16.6 | 8.6 |
| A checker's sample task | 47.7 | 8.9 | 12.3 | 8.7 |
| Also a worker's | 48.8 | 8.3 | 13.6 | 8.7 |

Other jobs used about three cores in the last two runs, and the worker's task gains no more than their
noise. This removes an artifact of the launcher: a volunteer's node is no fork, and gains nothing. In the
trace, the last third of a check ran on at most 9 of the 32 cores, probably because Linux had queued
several nodes on each of them.

## One buffer, one compression

These runs are on an Ice Lake virtual machine whose other cores were busy, with 200 nodes on 3 cores. Each row changes one
thing in the present code, side by side in one run. Two identical groups differed by 2.7%, 1.0% and 0.1%.

| µs per task | 128 requests; two runs | 16 requests | Result |
| --- | --- | --- | --- |
| **Present** (mean of two groups) | 5,408; 6,281 | 1,926 | |
| An object per activation, as before | 5,580; 6,477 | 1,979 | One buffer gains 3% |
| `malloc` retains freed memory | 5,391; 6,327 | 1,925 | Page faults cost nothing |
| No decompression | 5,307; 6,092 | 1,859 | A bound: 2 to 3.5% |
| No dispatch, backlog, limits or counters | 5,374; 6,150 | 1,779 | A bound |
| No square root for the uncompressed vote | 5,392; 6,132 | 1,825 | A bound |
| No signing | 5,125; 5,853 | 1,555 | A bound |
| No model | 2,027; 2,356 | 1,123 | A bound |

The earlier verdict on one buffer, "within the noise, and ties the node to one model", was half right. The gain is small. But
`PackedBytes` is a sequence of byte strings like any other, so only the mixer and the hash kernel know about it.

**Compression stays on every link.** Skipping it saves at most 3.5%, less the cost of encrypting and copying 37% more bytes. It also
[paid between machines on one network](gateway-egress.md), so only nodes on the gateway's own machine could gain, and no real network
has those. It is skipped for data under 1 KiB, which fits one packet anyway. A node decompresses when a task starts, so a declined or cancelled one costs nothing.

**A stage is compressed once.** The frame held the whole task, so each worker, the committee and each extension needed its own:
at least 18 per batch. It now holds only the inputs. At 4.2 µs per activation, the 12 that are gone took about 50 µs per answer from the gateway's loop.
Forwarding the worker's frame would save another 20 µs, but the gateway would then pass on bytes that an untrusted node chose.

**The input root** took 9.5 µs per request, against 2.3 µs for an activation root. Its tree now uses the vector kernel, and a commitment
one join: 6.0 µs, or 0.6 µs less per execution.

**What stands in the way.** At 128 requests, the compiled kernels are 65% of a node's time, and the model's runs at
[nine tenths of its dot products' rate](engine.md#prefetching-into-the-first-level). The interpreter is 12%, signing 7%, copies 5%, Zstandard 4%, Linux 3% and TLS 2%.
A task makes 127 Python calls, none of which stands out, and its fixed cost of about 1 ms here is nearly half BLS.

## With all cores busy

Eight copies of `benchmarks.node --nodes 200` ran at once on an otherwise idle 32-core EPYC with only AVX2, alternating 718f967 and afd5dc2a. That commit has the
backlog, one buffer and the input root, but not the [new AVX2 kernel](engine.md#checking-the-inputs-instead-of-ordering-the-weights).

| µs per task, median of the copies; three runs | 718f967 | afd5dc2a |
| --- | --- | --- |
| 128 requests | 11,759; 11,560; 11,555 | 9,452; 10,472; 10,843 |
| 128 requests at a lower rate, compiled for Haswell | 11,151; 10,705; 11,176 | 11,599; 11,866; 12,178 |
| 16 requests | 1,813; 1,624; 1,690 | 1,855; 1,764; 2,035 |

The relay, whose work did not change, moved by as much in the same runs, so this shows no gain there, and perhaps a loss of a few percent for small tasks: the backlog's cost.

Separate runs on a busy machine differ by more than these gains, so the kernels and the step's length were compared within one run, with 150 nodes on 3 cores of the Ice Lake:

| µs per task | VNNI, 128 requests | VNNI, 256 | AVX2, 128 |
| --- | --- | --- | --- |
| The kernel of 0.4.0 | 5,840 | 10,276 | 13,350 |
| **The present kernel** (two groups) | 5,468; 5,405 | 9,173; 9,323 | 11,666; 11,814 |
| That, with steps of 10 ms instead of 5 | 5,464 | 9,012 | 11,299 |
| With steps of 50 ms | 5,505 | 8,841 | 11,217 |

The kernel saves a node 7%, 10% and 12%. Longer steps would save up to 4% more for the largest tasks, but each acknowledgement can wait for a step, and so would every timeout.

## Another interpreter

The CPython 3.11.7 of these machines is built without profile-guided optimization. conda-forge's builds have it. `benchmarks.node --nodes 40 --rate 60 --batch-size 17` ran with all three at once on three Ice Lake cores, twice:

| µs per task | 3.11.7 | 3.11, optimized | 3.14.8, optimized |
| --- | --- | --- | --- |
| Node | 2,017; 1,931 | 1,999; 1,846 | 1,930; 1,882 |
| Relay | 238; 202 | 239; 195 | 242; 205 |

A node gains 1 to 4%, and a relay nothing. With cold caches, the interpreter probably waits for memory, which those builds do not change. Whole clusters of 200 nodes ran and passed their checks on 3.13 and 3.14. There, a gateway's loop took
about a tenth less per batch of equal size, which is within the noise of two runs. That does not justify requiring an interpreter.

## The emulated machine

It woke once per four requests, each time with cold caches. With a whole task in one step, a node's real CPU time fell from 3.4 to 2.5 ms per task of 13 to 15 requests (`venire bench --nodes 150 --segment-ms 16`, one run each).
That helps only benchmarks. It makes the emulation slightly pessimistic, since no task can overtake a running one.
On one 32-core machine whose kernel needs 70 µs per segment, 4,000 such nodes still certified only 37% of 30,000 a minute, with 5 cores idle. There is no earlier run on that machine.

## Where a task's time goes on Zen 5

`benchmarks.node --nodes 200 --batch-size 143` ran on two cores of a busy machine, with a CPU clock around each function. The commits alternated. The table is the first of two pairs of runs,
whose layer kernels took equally long. The timers add about 100 µs.

| µs per task, averaged over the six segments | 8de3c08d | 92135e77 | What changed |
| --- | --- | --- | --- |
| The layer kernel | 2,617 | 2,636 | Later: [Winograd's product](engine.md#winograds-inner-product) |
| Embedding, and copying the inputs | 216 | 201 | One call for all texts, with sums in registers |
| Decompression | 227 | 138 | A Rice code |
| The input root | 80 | 30 | The commitments use the vector kernel, in lanes of unequal length |
| Activation roots | 232 | 252 | Blocks are read in place: no gain |
| TLS, framing and decoding | 280 | 277 | |
| Signing | 262 | 252 | |
| Sending the vote | 104 | 100 | |
| The backlog, the runner and the rest of Python | 426 | 432 | |
| Outside Python: `epoll`, `recv`, context switches | 140 | 153 | |
| **All** | **4,584** | **4,470** | 2.5% less; 7.6% in the second pair, relative to its kernel |

With 4,000 nodes and batches of 239, `perf` gave the layer kernel 59% of the nodes' time, the other kernels 8%, the interpreter 13%, Linux 7%, libc 4%, BLS 4% and TLS 2%.
Nodes without a task used 0.13 ms a second each, for pings: 0.5 cores in all.

### A Rice code for activations

An activation is noise with a standard deviation of 7 to 15, so Zstandard only applied Huffman's code, a byte at a time. On 200 clauses of CUAD, warm, for segments 1 to 5:

| Code | Size, % | Encoding, µs per activation | Decoding |
| --- | --- | --- | --- |
| Zstandard, level 1; without matches the same | 68.6 to 70.6 | 1.3 to 1.9 | 0.9 to 1.1 |
| Raw low nibbles, Huffman's code for the next two bits, and a list of outliers | 73.9 to 77.1 | 1.2 to 1.4 | Over 0.32 |
| Six bits and outliers, on paper | 77 | | 0.05 |
| **Raw low nibbles, and the high ones in unary** | 69.4 to 70.8 | 2.8 to 4.2 | **0.30** |

A stage is encoded once and decoded 40 times, so the gateway can afford NumPy, and needs no compiler. Its loop pays about 11 µs more per answer, and the nodes save about 150. The decoder has no unpredictable branch:
each byte of unary codes indexes a word of up to eight values. Other distributions, texts and claims still use Zstandard.

No code can send much less: the entropy given the position is 5.3 to 5.6 bits. Most of an activation is the text's embedding, but a difference from that would cost each checker an embedding and show it the text.

### Batches of 1,024

Under rules version 4 a batch of bulk items may hold 1,024 requests and 1.5 MiB of text. Their cost in the window is unchanged.

| | Limit of 256 and 384 KiB | Four times that |
| --- | --- | --- |
| A full task per execution, relative to its layer kernel: node; relay. One run each | 1.53; 0.093 | 1.43; 0.074 |
| Bulk texts of 60 kB on two cores, answers a second. Two runs each | 52, 62 | 83, 112 |
| Calls of 500 clauses, 200 nodes, span 1, 8 overloaded cores, one run each: mean batch; nodes' CPU ms per answer | 236; 5.5 | 290; 4.6 |
| The same with 24 nodes and span 6 | 256; 1.03 | 335; **1.25** |

The last two rows are noisier than their differences. In the last, the larger batches had twice as many skips. The pacing starts most batches long before they are full, so clauses gain a few percent at most, and long texts a factor of 1.6 to 1.8.

Interactive requests keep the old limits. Long texts lose by that: at 60 kB, calls of 17 texts through tritonclient reach 233 answers a second, and bulk calls 513. The larger limit would also lengthen the batches that a quiet tenant shares with a flood, which I did not measure.

### What gained nothing

Side by side in one run, at 200 requests per task, twice. Two identical groups differed by up to 3.5%.

| Variant | µs per task |
| --- | --- |
| As it is; again | 5,680, 5,494; 5,488, 5,513 |
| TLS input in slices of 32 KiB, so that its buffers stay in the cache | 5,706, 5,571 |
| That, decrypted into one buffer, without a list and a join | 5,654, 5,412 |
| A scheduler slice of 20 ms instead of 2.8, so that no task is preempted | 5,512, 5,458 |
| Bound: no dispatch, backlog, limits or counters | 5,289, 5,381 |

Kernel TLS was not tried: this kernel lacks it, and Python 3.11 cannot enable it. A TLS record cannot exceed 16 KiB. A task causes 1 to 2 page faults.

**What stands in the way.** At 256 requests a task takes 1.5 times as long as its layer kernel, which runs at the rate of the dot products. No other part exceeds 6%. A task makes about 115 Python calls, which take
4 µs each with cold caches. Sending the salts as one string would save about 1.5%, on paper. What remains is fewer tasks and larger batches.

### The whole network

A 32-core EPYC with only AVX2 ran 4,000 nodes under the fault mix with `withhold`, alternating the versions. I had chosen the rate for a Zen 5, so it was a threefold overload, and shows no sustained rate. The limit was 159,000 to 178,000 a minute.

| Phases of 12 s; three runs | 718f967, offered 200,000 | a5e51692, offered 200,000 | Its next phase, 235,000 |
| --- | --- | --- | --- |
| Certified a minute | 26,485; 38,885; 30,265 | 55,150; 57,175; 58,820 | 68,850; 73,540; 74,855 |
| Nodes' CPU ms per answer | 37.7; 28.3; 26.7 | 25.3; 20.7; 21.7 | 20.3; 18.6; 17.6 |
| Tasks per committee | | 52.7; 45.3; 48.6 | 41.2; 41.1; 42.5 |

The report marked every run of 718f967 invalid, and one phase of the other's third run, because requests waited for connections. Much of the difference is therefore how the versions handle an overload.

On 16 Zen 5 cores, 4,000 nodes and two gateways fell behind 85,000 a minute, in one run before Winograd's product: nodes took 8.6 ms per answer, at 44 tasks per committee and 239 requests per batch. With about 2.6 ms for the operator,
32 such cores would saturate near 170,000 a minute, by extrapolation. 200,000 sustained needs about 8 ms in all, and 266,000 about 6, of which the layer kernel alone takes 4.3 at 42 tasks.

The last comparison ran 1,000 nodes on 16 Zen 5 cores of a busy machine, with `--strategy withhold --warm-up 10 --duration 15 --connections 2400`. Each cell is one run, and includes every other change between the commits.

| | 718f967 | 535e5697 |
| --- | --- | --- |
| 75,000 a minute: certified; p50, p99 ms | All; 951, 2,647 | All; 763, 1,390 |
| CPU ms per answer: nodes; all. Requests per batch | 7.9; 12.2. 84 | 7.6; 11.7. 111 |
| **Emulated** AVX2, 39,000 a minute: certified; p50, p99 ms | 75%; 1,674, rejected | All; 802, 1,557 |
| CPU ms per answer: nodes; all. Requests per batch | 21.7; 30.2. 38 | 17.9; 23.7. 74 |

With VNNI an answer costs only 4% less than in 0.4.0, which is within the noise of one pair of runs. Neither phase met a p99 of 1 s, with under one core idle.

## A saturated network on Zen 5

`perf` and py-spy ran on 16 Zen 5 cores with 2,000 nodes and two gateways at 90,000 a minute, at 70fd7a00. Batches had 172 requests, and committees 40.5 tasks. An answer cost 9.3 CPU ms, and the load generator 0.25 more.

| Process | ms per answer | Largest parts, % |
| --- | --- | --- |
| Nodes | 6.49 | The layer kernel 60, the interpreter 14, BLS 5, Linux 5, hashing 4, libc 4, TLS 3, the Rice code 2, embedding 2 |
| Signers and their verifiers | 0.75 | Pairings 38 |
| A gateway's loop | 0.54 | Votes and claims 13, rounds 12, the timer 10, the Rice encoder 6, admission 6 |
| Frontends | 0.48 | The interpreter 62, of which garbage collection 5; Linux 10; TLS 7 |
| Relays | 0.47 | Linux 30, TLS 32, the interpreter 21, libc 11 |
| The log; archives | 0.30; 0.21 | |

The layer kernel took 16.0 µs per execution there, against 14.0 for the dot products alone.

### Cold memory

Warm, a root of 224 activations takes 97 µs and their Rice code 59. In a node they took about twice that. `benchmarks.node --nodes 70 --batch-size 220` ran each version at the same time on one core, with a CPU clock around each function.
On two different cores, the layer kernel alone differed by 7%, which hid every gain.

| Change | µs per task, before | After | Verdict |
| --- | --- | --- | --- |
| **The layers overwrite the decoded inputs instead of a copy** | 137 | 73 | Kept |
| **The hash kernel prefetches each lane's third next block** | 379 | 313 | Kept |
| TLS reads into one shared buffer of 32 KiB, and a frame grows in place | 368 | 513 | More calls, and `realloc` copies. My guess had been a gain of 150. |
| The decoder keeps a view of the compressed inputs | 112 | 97 | Too little for a second buffer type |
| **The fork server fills its heap's free blocks**; all but the layer kernel | 1,955 | 1,842 | Kept. Private memory falls from 10.5 to 9.9 MiB. |
| That, only for the C library's heap; for both, exactly, through `ctypes` (another run) | 1,955; 2,043 | 1,894; 1,899 | |

Together they save about 240 µs of a task of 5,000 to 6,200. Compiling leaves about 50,000 free blocks all over the parent's heap, so each of a task's small objects was on another page.
**Filling them helps only forked nodes.** The other two changes help every node.

### Long texts in interactive batches

Texts of 60 kB cost twice as much as single requests as in bulk, because a batch holds 6 of them instead of 25. The patch is `long_interactive_batches` in experiments/archive. One run each.

| | 384 KiB | 1.5 MiB | 1.5 MiB only while no other tenant sends |
| --- | --- | --- | --- |
| Real processes, 10 nodes on two busy cores: µs per answer of the gateway's loop; of the nodes | 4,381; 5,619 | 2,265; 3,306 | |
| Simulated pool, flooded beside a quiet tenant: long texts a minute; the quiet tenant's p99, ms | 17,634; 550 | 27,894; **2,061** | 17,634; 550 |
| The same flood alone: texts a minute; tasks per committee | 19,839; 40.9 | | 19,068; **61.1** |

The limit stays. A larger one lets a flood delay other tenants, and on a large pool its longer transfers cause skips that cost as much as it saves.

### What stands in the way

On 16 Zen 5 cores with 2,000 nodes and two gateways, 92,000 a minute had a p99 of 537 and 778 ms in two phases of 8 s after the dishonest nodes had turned, at 9.0 and 9.4 CPU ms per answer. The limit was 279,000.
One run of 100,000 a minute for 50 s at abdedb71 **certified only 67%**. Its host took 2.6 of the cores, and the engine needed 19.6 µs per segment instead of 14.3, so the limit was 197,000. Both reached a third of their limit.

Of those 9.0 ms, the layer kernel is about 3.5 and the operator 2.8. The rest of a node's time has no part above 5% except the interpreter, and [the order of the nodes](core-queue.md) gains nothing.
