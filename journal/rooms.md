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

## Faster redaction: measured, not adopted

`experiments/redaction_engine.py` imports the recognizer into the integer engine. At 8886778b, on the 75 evaluation contracts
(18,460 clauses), one run each:

| Recognizer | CPU ms per clause | Party names removed, of 12,311 | Contracts with none left |
| --- | --- | --- | --- |
| Float, NumPy (shipped) | 38.5 | 12,224 | 57 |
| Integer | 14.7 | 12,225 | 58 |
| Integer, excerpts joined up to 250 characters | 9.5 | 12,227 | 59 |

An excerpt has about 14 tokens, and the engine reads all weights for each input, so joining excerpts gains 1.5 times by itself. Together
that is 4.1 times at no lower recall of party names, short of the aim of 5. Other names and the classifier's accuracy were not evaluated.

These costs kept it out:

- Each process compiles the kernel and packs the weights for 2.5 s, nearly doubling a small contract's review, and holds its own copy of them.
- The engine runs one input at a time, where the float model gives a large contract 8 cores.
- The first use imports the model for 14 s, and the `review` extra would need Numba.
- Replacements differ slightly, so finished reviews would be submitted and billed again, unless a bundle's own redaction is kept.

A kernel that is cached on disk, one shared file of packed weights, and several sequences per call would remove the first two.
