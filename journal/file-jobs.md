# A file job in flat memory, on several cores

## Problem

The largest deals have 5.7 million clauses. In 0.4.0, `infer --file` kept every reply in memory (13.6 GiB for a million), wrote 4.5 kB for each, used one core
and had a fixed window of 3,072 requests. `verify` used one core. Reading the code showed one more fault: the prefix of the generated IDs was recovered from
the first saved reply, so a job that was killed before that billed its first window again.

## Decisions

| Question | Chosen | Rejected, on paper |
| --- | --- | --- |
| State for resumption | The output itself, as before, matched to the records in a temporary SQLite database | A saved offset: it fails once the input changes or a refusal is retried, and for the unordered outputs of 0.4.0. |
| The prefix before the first reply | A small file beside the output | A hash of the output's path: deleting the output would then return the old model's answers. |
| Order | Blocks are appended in order. Only a job with retried or moved records rewrites the file, in two sequential passes. | Seeking to each line: a shuffled input would decompress a whole frame per record. |
| A kill in a write | One Zstandard frame per call. A torn frame is dropped, and its answers are read again at no charge. | One stream for the file, which cannot be appended to |
| Several cores | Worker processes with a client each | A process pool for verification alone: the parent would still read and parse 90 MB a second, and fetch each worker's epochs. |
| Window | The requests that finished in the last 2.5 s | Comparing latency with the fastest call: a resumption's free reads would collapse the window. |
| Other fields | One member, `fields` | Top-level members: a column named `status` or `output` would collide with the certified ones. |

## Measurements

All are from a busy Ice Lake machine, with CUAD's clauses and the shipped model. `python -m benchmarks.file_job` runs a real job with two kills, and then replays its
answers, because no network on one machine saturates the client. The three replaying servers share the client's 8 cores. Each row is one run, and memory is the PSS of all processes.

| Version of the client | Records | Whole job, a second | While certifying | CPU ms each | Memory, MB |
| --- | --- | --- | --- | --- | --- |
| 6 workers that hold each call's lines; window up to 48,000 | 500,000 | 11,058 | about 14,500 | 0.404 | 678 |
| 7 workers that compress lines on arrival and clear their caches; 28,000 | 500,000 | 12,087 | about 17,500 | 0.386 | 532 |
| The same, on 2 cores | 5,700,000 | 4,659 | about 5,500 | 0.371 | 315 |
| **6 workers, which a long job uses from its start; 24,000;** answers of 400 nodes | 600,000 | 11,563 | about 16,000 | 0.391 | 452 |
| Resumption of that finished job, which verifies every reply | 600,000 | 8,521 | | 0.451 | 386 |

Reading responses in parts of 64 KiB then took a worker with six calls from about 72 to 58 MB. We had suspected compressors in reference cycles, but releasing them changed nothing.
The real jobs, of 100,000 records on 20 nodes and 60,000 on 400, were billed exactly once, and took 555 and 584 bytes of output per answer.

| One answer's time, measured step by step | µs |
| --- | --- |
| Pairings: 16 ms a batch, and about 9 batches in a call of 1,000 | 145 |
| Three Merkle paths and the output | 83 |
| Decoding. Comparing the line with its re-encoding replaces a second parse for repeated names. | 33 |
| Encoding, and Zstandard at level 2 (level 1: 649 bytes, 9 µs; level 2: 581, 11; level 3: 554, 16) | 23 |
| The parent: reading and checking the input, then dispatch and output | 18 to 30, then 22 |

**The aim of 20,000 a second on 8 cores is missed on this machine.** The CPU time would just allow it, but a seventh worker takes the job past 500 MB. The input is also checked
on one core before anything is submitted, so that a bad line costs nothing. That is 29% of the replay's time, and about 8% at 4,400 answers a second. Batches of 256 would lower the pairings to about 80 µs.

For 5.7 million distinct IDs, filling the index takes 113 CPU s, and matching them on resumption another 152 s, in 102 MB.

### The input in the workers

The check's profile is flat, at 25 µs a record and 42 with IDs of its own, so the workers now take it in blocks. Only a CSV file is still parsed by the parent, since a quoted cell can span lines. The stages share
their workers, and an error travels as a value, so that the first one in the file is reported.

| 400,000 records on 8 AMD EPYC cores, alternated; a second | One core checks | The workers check |
| --- | --- | --- |
| Whole job, answers of rules version 3 | 11,696, 13,704, 15,070 | 16,765, 17,706, 17,685 |
| The same of version 4 | 13,037, 13,614, 15,845 | 16,650, 18,655, 18,100 |
| Resumption of the finished job, version 3 | 12,191, 12,543, 13,009 | 13,943, 14,551, 14,438 |

That is still short of 20,000. A record takes 0.29 to 0.32 CPU ms, of which `verify` alone takes 0.19. One pairing equation for a batch's four would save an estimated tenth.
A smaller Zstandard window saves no time and nearly doubles the output.

Those runs had 6 workers. With the smaller reads, a seventh now fits: on 8 busy Ice Lake cores and answers of 400 nodes, it raised 14,162 and 13,720 a second to 14,869 and 15,526, and the memory from 400 to 427 MB.

## Verification

The parent only splits lines, and workers verify blocks of 2,000. On 60,000 answers of 400 nodes and two cores, it took 14.8 and 9.7 s, alternated with 19.0 and 20.9 s for 0.4.0: 0.31 CPU ms an answer.
A file of 5.7 million took the parent 99 CPU s and 131 MB. On 32 cores the workers would need about 55 s, so the parent should be the limit, at about 100 s. That is extrapolated.

Our first figures, 0.17 to 0.24 ms, were wrong. The file repeated 100,000 answers, and the workers remembered their batches. The benchmark now verifies each answer once.
`infer` clears its caches often enough that few batches are remembered.

## Compressed responses

| Bulk response, flushed every 50 lines | Bytes per answer | Frontend's µs |
| --- | --- | --- |
| Plain | 4,851 | |
| `zstd`, level 1 | 724 | 9 to 11 |
| `gzip`, level 1 | 1,130 | 44 to 50 |

Many HTTP libraries ask for gzip by default, so the operator now pays its time for them. We kept it, because not every client has zstd.

## A whole deal

`python -m benchmarks.deal DIRECTORY --records 5700000 --nodes 12 --dishonest 0 --paused 0 --churn 0 --rules-version 4 --probe-rate 750000 --probe-rate 1000000 --probe-duration 12`,
with CUAD's clauses, at commit 8e0add6 on one 32-core EPYC machine with VNNI. One run. Rules version 4 let the signers drop their rounds, which the disk needed.

| | Measured | Aim |
| --- | --- | --- |
| Certified, billed and recomputed, with one kill of the client and one of a gateway | 5,700,000 each | Once each |
| The whole job | 663 s: 516,000 a minute, or **67%** of the best probe's 766,000 | 85% |
| While certifying, in one sample | 11,800 a second, or 93% | |
| 6,000 interactive requests a minute, for the first 447 s | All certified; p50 969 ms, **p99 1,426** | 500 |
| The resumed client's memory | **538 MB** | 500 |
| Output | 443 bytes per answer | 1,000 |
| `venire verify` | 47 s, in 1.9 GB | 180 s |

The job loses its share before it submits: each of the two clients reads all records, and the second then verifies and matches the saved replies. The network idles meanwhile. A resumption
that submitted the remaining records first would hide most of that.

The interactive requests wait in the stage `verify`, whose median was 498 ms, against 3 ms in every run on many machines. The gateways' verifier processes used only 0.6 cores in all, and a third of the machine was idle. I did not find the cause.

Two runs failed:

- An earlier one certified all 5,700,000 too, but the kernel then killed a gateway for lack of memory, before the billing was read. I had left 4,000 nodes of another network running on that machine.
- A million clauses on 4,000 nodes under the standard fault mix had reached 708,000 when my limit of 880 s ended the run. That 32-core machine's probe gave only 66,000 a minute, and the job's last samples were 54,000 to 56,000.

## Resumption from a checkpoint

That deal lost a quarter of its time because the second client verified and matched 1.9 million saved replies, and indexed all records, before it sent anything.

| Option | Result |
| --- | --- |
| Submit the remaining records first, and verify meanwhile | Not built. Only the matching says which records remain, so it would pay for, and append to, an output that may be another job's. The verification would still take 0.3 CPU ms a reply from the network's machine |
| Keep the checked copy of the input under a name | Not built. It would save the second reading, but leave the contracts' text in a hidden file after a kill |
| A saved offset alone | Rejected earlier: it trusts a damaged output |
| **A checkpoint with an HMAC** | The job reads the input again, hashes the output, and skips the rest if both digests match |

The checkpoint states that the output's first bytes are the verified replies to the first records. Its HMAC, under the API key, covers the network, the requested model, the digest of the checked records
and the SHA-256 of those bytes. So nobody without the key can make an edited output pass. It is written before each append, with the states before and after it, so a kill at any byte finds one that fits.
It is not synced: after a power failure, or any mismatch, the job takes the old path. A refusal or an error ends the checkpoints, because the output is then no longer a prefix.

The reading itself had to get faster, because both clients pay for it. The parent now passes raw blocks of 512 KiB instead of decoded lines, and the rows of the index are a stage of their own, which only a job with its own
request IDs or without a usable checkpoint runs.

| Zen 5, one run each | Result |
| --- | --- |
| 400,000 clauses, 12 nodes on the client's 8 cores | The first answer was saved 4.0 s after the first start, and 3.3 s after the second. 73% of the capacity, of which the client's own CPU time and 1,500 interactive requests a minute took their share |
| 5.7 million, 32 cores, commit 512c4e89 | 14.4 s after each start. 13,200 to 14,000 a second, or 97% of the best probe, also across the gateway's kill. The machine's disk of 23 GB filled at 5.15 million, so that run has no total |
| The replay of 500,000 on 8 cores | 24,258 a second for the whole job, 0.241 CPU ms each. The old path, for the finished job: 14,049 |

The last row meets the aim of 20,000, but we did not run the older client on this CPU, so most of the step from 18,000 may be the CPU's. A CSV file is still parsed by the parent alone.

## Memory, again

The replay was too kind: plain HTTP, and whole responses at once. We gave it TLS, 1 s of delay and four shuffled parts per call, with the full window and 7 workers on 2 cores. One run each, PSS in MB:

| Change | 100,000 records | 200,000 | Kept |
| --- | --- | --- | --- |
| None | 446 | 455 | |
| A fixed `M_MMAP_THRESHOLD` and one arena | | 435 | No: 6% more CPU time |
| Tasks hold their records compressed; a smaller SQLite cache and new workers after the matching | | 472 | Yes |
| And `malloc_trim` before certifying | | 464 | Yes |
| **And the workers are forked from one process** | **374** | | Yes |

The guess that the parent's 78 MB were the window's records was wrong, and the two middle changes gain nothing measurable in a first run. They are for the old path, where the parent reached 126 MB while it verified;
their gain there was not measured. Each worker held 28 MB of imported modules, which the forks now share.

On 8 cores, the plain replay of 500,000 then took 322 MB instead of 420, at 22,195 a second, and its resumption on the old path 342 MB instead of 436.

## A deal on 4,000 nodes

One run of b721bb1 with 400,000 clauses, not a million, under the standard fault mix. The machine had 32 cores with only AVX2, of which its host took 5.

| | |
| --- | --- |
| The job, with both kills | 550 s, or 88% of the 49,700 a minute that the probe got. A quiet host of that kind certifies 60,000. |
| The client's memory | 356 MB |
| 6,000 interactive requests a minute beside it | All certified; p50 522 and **p99 1,125 ms**, against an aim of 500 |
| Billing; outputs | Each request once; all 400,000 recomputed and right |

## Where a deal's share goes

One run of d7f0f71, with 2.5 million clauses on 12 nodes and 32 cores with only AVX2:

| | |
| --- | --- |
| The job, with both kills | 624 s, or **76%** of the probe's 315,960 a minute, in 322 MB and 466 bytes an answer |
| The two starts | 8.5 and 8.2 s, or 2.7% of the job |
| 6,000 interactive requests a minute, for the first 475 s | All certified; p50 361 and **p99 552 ms**. 15 of the 32 cores were idle meanwhile |
| Billing; verification | Each request once; 28.5 s. The run's time limit ended the recomputation |

We had suspected the client's starts and its window. A run of 200,000 on 8 Zen 5 cores showed the cause instead. The job certified 1,750 to 2,100 a second while the 100 interactive requests a second lasted, and 3,400 once they had ended, against the probe's 3,120.
The starts took 6 of its 93 s. The interactive requests shared the backlog's batches, which shrank to 126 requests and still took 311 ms, so their p99 was 1,035 ms. [The scheduler](shared-pool.md) now gives them batches of their own.

That run also showed a flaw of the benchmark: the interactive load ended before a slow job did, which flattered the share. It now lasts as long as a job at 75%, and its percentiles cover only the job. The benchmark prints the share and the p99 of each twentieth of the job.
Its recomputation no longer repeats the verification, and runs in batches.

Skipping the second reading of the input would save about 3% of a job, so it was not built.
