# Reviewing a room

## Problem

At 718f967, `venire review DIRECTORY` read and redacted every file before it sent or saved anything, kept all
of them in memory, and did it again on each resumption. One process verified and rendered everything.

## Design

| Choice | Alternatives, none of them built | Reason |
| --- | --- | --- |
| A task is one whole file, in a worker process with its own client | A process pool for reading and reports, with certification in the parent | No bundle is pickled, and verification uses every core. The client's worker processes already end with their parent, need no `__main__` guard, and import nothing from the working directory, which can hold a counterparty's files |
| A process reads one file at a time, with two or more waiting for the network | All of its files at once | The first checkpoint would wait for all of them |
| The smallest file first, then the largest | Path order | An early result and a short tail. Progress by file count then predicted 13 minutes for a run of 4, so it counts kilobytes |
| A finished file is known by the hashes of itself and its outputs | Modification times | Hashing 800 MB takes under 3 s, and an edited or deleted report is written again |
| Each contract's rows are a visible file | A hidden cache | `rm review/*` would have left the contracts' text behind |
| The table is JSON Lines | CSV | A CSV must escape formulas, and pandas would load the apostrophes |
| The network certifies the manifest's hash in a request ID | An unsigned list; a room ID in every review ID | Anyone could drop a contract from the first. The second would submit the whole room again when one file changes |
| The recognizer's weights are mapped | `safetensors.load_file` | That copies 440 MB into each process |

`--redact-name` promises to send nothing if the name is in no file. That now takes a pass of its own, which
stops at the first file that has every name.

## Measurements

The contracts are CUAD's (The Atticus Project, CC BY 4.0), as text, without redaction. The client had 2 cores of a heavily
shared Ice Lake, and the network 10 nodes on other cores. For every tenth contract, 12,079 clauses, in three alternating runs:

| | Wall time, s | CPU time, s | First file in the output, s | Repeating it, s (one run) |
| --- | --- | --- | --- | --- |
| 718f967 | 27.3, 29.0, 74.6 | 39.0, 41.6, 44.5 | 15.7, 17.5, 15.8 | 38.7 |
| The pipeline alone (one run) | 28.0 | 43.4 | 2.5 | 1.3 |
| With the patterns imported only to redact | 15.5, 17.0, 24.6 | 23.2, 22.2, 30.1 | 1.5, 1.4, 3.4 | |

On 2 cores the pipeline alone gains no throughput, because the old threads already kept both busy. The gain came from a profile of the
process that reads a file: it spent 0.35 s of its 0.6 s compiling redaction patterns. Nothing was measured on more cores.

All 510 contracts took 253 s with the pipeline alone, in 272 MB against 203 MB for 51. They repeat in 2.7 to 3.1 s and verify in 21 s.
With redaction, the first checkpoint came after 3.5 s. After SIGKILL, the workers ended within 15 s. A directory that 718f967 had
reviewed got its table and manifest with every bundle unchanged. Erasure ran at 343 requests a second, one call each.

## 500 and 5,000 contracts

`benchmarks/room.py` at 073572b0, on 32 cores of an EPYC that also ran the network of 10 nodes, without redaction, one run each.
The contracts are random parts of three of CUAD's.

| Contracts; clauses | Review | Its CPU time | Its memory | Repetition | Verification |
| --- | --- | --- | --- | --- | --- |
| 500; 100,030 | 25 s | 228 s | 1.8 GB | 2.2 s, 59 MB | 3.4 s, 1.7 GB |
| 5,000; 1,040,285 | 223 s | 1,958 s | 2.7 GB | 12.8 s, 84 MB | 17 s, 2.3 GB |

The client used 9 cores, so the small network was the limit. With redaction, the 500 took about 170 s and 4,900 CPU s of the whole machine,
or 43 ms more per clause. That matches the AVX2 figure below. The CPU's features were not recorded, but the next such machine had no VNNI. The 5,000 were not run with redaction.

## Faster redaction

The recognizer ran in floating point, in NumPy. A first experiment at 8886778b called the node's engine instead. It gave 14.7 ms a clause against 38.5,
and 9.5 with excerpts joined, because an excerpt has only 14 to 18 tokens and each read all weights. It was not adopted: every process compiled the kernel and packed
its own copy of the weights for 2.5 s, and used one core.

Now the excerpts are [stacked](model-families.md#stacks-and-unrolling) instead of joined, so that each result stays independent of the others, and the stacks run on threads.
The weights and the kernel's machine code are one NumPy record in the user's cache, which every process maps: it starts in 0.4 to 0.5 s, as with the float model.
Numba's own cache cannot hold the kernel, because a closure over intrinsics has another key in each process.

One run each on the 75 evaluation contracts (18,460 clauses), on a busy Ice Lake:

| Recognizer | CPU ms per clause | Party names removed, of 12,311 | Contracts with none left | Of the float model's 32,734 replaced words: kept in the text; others replaced |
| --- | --- | --- | --- | --- |
| Float | 40.3 | 12,224 | 57 | |
| **Integer** | 9.0 | 12,224 | 57 | 33; 101 |
| Integer, with 3 words of context instead of 6 | 7.1 | 12,224 | 58 | 600; 493 |

In three alternating runs on 8 of these contracts, the integer model took 7.8 to 9.9 ms and the float model 39.8 to 46.3: 4.7, 5.7 and 4.6 times.
Only the last row clearly reaches the aim of five times. We rejected it: it replaces "SGD" and "Ask" in two regression tests, and trades some product
names for others, which the count of party names cannot show. On the tuning contracts, 3, 4 and 6 words removed 12,301, 12,298 and 12,301 of 12,447.

What remains is 14.6 tokens a clause at about half of the dot product rate, and 1.5 ms of patterns. Huge pages, and stacks of 110 to 400 tokens, changed under 1%.
Caching the classes of words saved 0.4 ms, and a transposed classifier matrix 2%. Only 1% of the tokens are in excerpts that repeat between contracts.
With the kernel limited to AVX2, five contracts took 39 ms a clause against 54 for the float model, and 9 with VNNI.

The replacements differ from the float model's in 27 of the 75 contracts. A finished review of such a file is submitted again if the command is repeated. Keeping
a bundle's own redaction would avoid that, but a bundle does not say whether a name was recognized or given, so dropping a `--redact-name` would have no effect.

### On Zen 5

Three contracts of CUAD with 1,488 clauses, on one core of a busy machine, alternated with 718f967: 5.7, 4.6 and 4.1 CPU ms a clause against 35.3, 32.9 and 30.8, or **6.2, 7.1 and 7.4 times**. Both versions made 2,269 replacements.
The CPU probably explains most of the step from 4.5: since then the recognizer has only had [the encoder's changes](encoder-steps.md), which gain a base-sized model 1 to 2%. The 75 evaluation contracts were not run again, because the integer model's outputs are the same.

## A room as a new user runs it

On 8 Zen 5 cores that also ran 10 nodes, 510 contracts of `benchmarks.room` without redaction took 82 s and 541 MB, and their repetition 2.9 s. The first checkpoint came after 2.4 s, and the first progress after 4.0 s.
With redaction they came after 3.0 and 3.8 s. Three faults showed:

- Without a terminal, the first line of progress came 5 s after the start-up, and so always too late.
- `hf_hub_download` contacted the hub even for a cached file of a fixed commit, and each worker logged that request.
- One of the 510 failed with redaction, because its random part of a contract had a party's name only in capitals. That is the [stated rule](redaction.md#version-3), but it ended the benchmark.

## Short contracts

On 2 Zen 5 cores that also ran the network, 500 contracts with a median of 3,300 characters and 10,754 clauses took 233 s with redaction, in 443 MB. The first checkpoint came after 2.6 s, and the first progress after 3.7 s.
The repetition took 4.4 s, because it read the 5 files again that redaction had rejected. The first review on a machine converts the recognizer, which delayed its first checkpoint to 14.5 s.

The client spent 0.44 CPU s a contract, of which starting the isolated reader takes 0.1 to 0.2 s, and the network about two thirds as much. So 5,000 would have taken 40 minutes on those cores, and were not run there.
