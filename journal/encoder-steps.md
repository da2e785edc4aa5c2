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
A call first had 1,024 tokens, which raised a node's footprint beyond limits that 0.4.0 accepted. It then had 7/4 of a window.

## What stood in the way

The engine takes 1.6 times the dot products for MiniLM, and 1.3 times for BERT-base. For MiniLM, the rescaling of the products is 6% of the time, LayerNorm and the residuals 4%, softmax and GELU 2% each, and the
interpreter 10%, in which only tokenization exceeds 2%. The five inner roots hash 133 kB per text, and texts of unequal lengths would fill only a quarter of the hash kernel's lanes.
The larger factor is the 45 to 52 tasks per committee, where the limit counts 34.

## A second round

On 256 Zen 4 cores, MiniLM at 42% of the limit had a p99 of 7 s. A segment took 850 µs as dot products, 1,112 in the engine and 1,240 in the network, where the kernel had 83% of a node's samples and the interpreter 8.
The changes below keep every output. Each gain is the median ratio of 40 to 150 alternated tasks with cold caches, on a Zen 5 whose other cores were busy.

| Change | Its own gain |
| --- | --- |
| The state is per stack and the kernel pools it, so that a call takes four windows of tokens instead of 7/4 in the same memory. Plain texts skip the generators, and the tokenizer and the word table loop in C | MiniLM in tasks of 10: 5.3 and 3.2% in two runs |
| The residual, the sum and the squares share LayerNorm's first pass, and the rows' divisions overlap. Column scales come from a long division in vectors | 2.9% |
| `vpackssdw` for the products' int16 outputs | 1.4% |
| **All three** | **MiniLM 8.2%; BERT-base in tasks of 4, 2.5%** |
| Prefetching the first pass over a wide buffer | RoBERTa-base 1.5 and 1.0%, MPNet 1.6%, MiniLM -1.0% |

These gained nothing, or too little:

| Idea | Result |
| --- | --- |
| `vpmaddwd` beside `vpdpbusd`, in case it has a third pipe | It has none on Zen 5: each takes a dot product's slot. Additions are free |
| Tiles of 8 by 3 or 4 by 6 vectors instead of 6 by 4; 2 or 8 groups per iteration | Within 2%. A tile of 12 by 2 took 1.5 times as long |
| Prefetching the next tile's operands; the weights into L1 | Within 1% |
| Probes with wrong outputs: every panel has the same weights; every tile the same operands | 2.0%; 1.5%. So the memory is not the limit |
| Stacks of 150 to 512 tokens | Within 1%, in 89 paired batches. A first run had suggested 1.4% for 400 |
| A scheduler slice of 25 ms for the step's thread, with 6 to 8 processes on a core | MiniLM 2.7%, BERT-base 0.5%. It needs a raw system call and Linux 6.12, so it was not built |
| Page faults of the scratch memory | 7 to 17 per task |

**What stands in the way now.** In batches, a base-sized model takes 1.2 to 1.3 times its dot products and MiniLM 1.5 times. The products' loop has 84% and 62% of their samples. For MiniLM, the rescaling has 7%, the other passes 12% and
the interpreter 8%, of which a compiled tokenizer would save an estimated quarter. That Zen 4 run had 45.4 tasks per committee where the limit counts 34, which is the larger loss.

With these changes and the scheduler's, b4295e95 certified 34,000 a minute for 45 s on 256 Zen 4 cores: **40.1% of the limit, at a p99 of 2.8 s**. That is one run, and the gain was not split between the two.
