# An encoder's task on a full node

## Problem

On 256 cores, MiniLM reached 34% of the dot product limit with full node machines, and the aim is 40%. BERT-base spent 33 CPU ms on an execution whose engine took 25.6 and whose dot products 21.
We suspected the kernel.

## Where the time went

Zen 5 with all cores busy, CUAD's clauses of 69 tokens, tasks of 10 at span 6. The shares are `perf`'s samples.

| MiniLM-L6 | The engine alone, after 48 MB of other memory | 24 forked nodes on 2 saturated cores | The same nodes now |
| --- | --- | --- | --- |
| The loop of the products | 56% | | |
| The whole kernel | 75% | 56% | 77% |
| The interpreter and NumPy | 18% | 25% | 15% |
| Linux and the event loop | 2% | 11% | 3% |
| SHA-256 | 3% | 2% | 3% |

So the guess was wrong. The products' loop already runs at the dot product rate. The node's main thread took 12.7 of a task's 50 ms. A step had 5 ms and one segment, which for BERT-base is one text, and each step went to a thread and back with
cold caches. A timer also woke the loop every 5 ms of wall time, so a step cost more the longer it waited for a core.

## Changes

| Change | Its own gain, alternated |
| --- | --- |
| One kernel call for several stacks, with the embedding inside it and each distinct word read once; the heads of a call together; token IDs without offsets; a square root by `sqrt` and two integer corrections | In the engine, as the median of 60 and 30 tasks: 4.9% for MiniLM and 1.4% for BERT-base. On the nodes: 53.6 to 54.1 and 54.7 to 51.8 ms a task |
| **Steps of 25 ms across segments, and one timer for the earliest promise** | MiniLM: 54.1 to 41.6 and 51.8 to 48.0 ms. The two parts were not timed apart |
| Both, for BERT-base in tasks of 6 | 166.6 to 138.8 and 177.9 to 147.2 ms |
| Stacks of 64, 128 or 400 tokens instead of 256 | Within 2%. Not kept |
| Prefetching a tile's outputs into L1 or L2 | 1% slower for RoBERTa-base. Not kept |

Every output is the same. The price is that a task which overtakes an encoder's waits up to 25 ms of CPU time instead of 5, and that a cancellation takes effect at the end of a segment or step.
A call first had 1,024 tokens, which raised a node's footprint beyond limits that 0.4.0 accepted. It now has 7/4 of a window.

## What stands in the way

The engine takes 1.6 times the dot products for MiniLM, and 1.3 times for BERT-base. For MiniLM, the rescaling of the products is 6% of the time, LayerNorm and the residuals 4%, softmax and GELU 2% each, and the
interpreter 10%, in which only tokenization exceeds 2%. The five inner roots hash 133 kB per text, and texts of unequal lengths would fill only a quarter of the hash kernel's lanes.
The larger factor is the 45 to 52 tasks per committee, where the limit counts 34.
