# RoBERTa, XLM-R, MPNet and arithmetic version 2

## Problem

Only BERT and DistilBERT could be imported. The new families need two more tokenizers, and MPNet a bias
on attention's scores. Spans also need each token's offsets, and more accurate logits than a pooled
embedding does. The current figures are in [the guide](../docs/model-import.md#agreement). All times here
are CPU times on an Ice Lake virtual machine whose cores were all busy.

## Tokenizers

| Question | Choice | Rejected |
| --- | --- | --- |
| Character classes | The import probes `tokenizers` with every code point. A node translates a text into class names, on which an ASCII pattern runs | `re`'s own classes, which follow the node's Unicode version |
| BPE | A heap over a linked list | Rescanning the word after each merge, which is quadratic on 64 KiB of one letter |
| Unigram scores | The library's doubles, only added and compared | Integers, which can break a tie differently from the library's rounded sums. Not built |
| The bound on tokens | 7 per byte from version 2 on | 1 per byte: NFKC turns the 3 bytes of U+FDFA into 18 characters, so a gateway would have rejected honest workers |

Two first attempts failed on the 30,000 strings of mixed scripts:

- The probe for whitespace asked whether a character joins a tab on both sides. GPT-2's pattern splits
  the last whitespace before a word off, so U+2029 and others were missed. One side suffices.
- `tokenizers` normalizes a grapheme cluster of under 6 bytes by its shortest known prefix, and drops
  the rest. Equal tokens therefore need Unicode's cluster rules. We left out those for Indic conjuncts
  and emoji as too rare to matter, and 1 string differed. With them none does, also with a new seed.
  The library does not expose the classes, so the probes detect whether a mark is dropped.

XLM-R's offsets equal the library's on all clauses, but on only a third of the mixed strings. We did
not classify the differences; ours always give a normalized character its whole cluster.

## Accuracy

| Change | MPNet: cosine on 20 sentences | NER: F1 on 1,000 clauses | Answers: equal on 1,000 |
| --- | --- | --- | --- |
| The arithmetic of version 1 | 0.9927 | | |
| GELU's unit at most 2^-8 | 0.9970 | 0.9705 | 95.5% |
| Exact softmax sum | | 0.9819 | 95.2% |
| Rotated hidden values | 0.9989 | 0.9817 | 96.0% |

The last two columns count near-ties, and their sampling errors are about 0.002 and 0.6
points. On 500 other clauses the three rows gave NER a mean logit error of 0.0166, 0.0144 and 0.0127,
and an F1 of 0.979, 0.981 and 0.985. Both targets are met with little margin.

**GELU's unit.** A float simulation of every 8-bit rounding explained only a fifth of MPNet's error, and
the first guesses, attention and the word embeddings, were wrong. Hidden values of up to 93, with a
headroom of 3, made the int16 unit 1/64, in which GELU's many small negative values round to 0.

**Softmax.** The mean error of an answer's logits grew from 0.10 to 0.25 with the length. Probabilities are bytes
relative to the largest, so in a full window most are 0, and dividing by the sum of the bytes gave
their share to the attention sink. In the simulation, for three pairs of 400 tokens:

| Softmax | Its error alone | With all other roundings |
| --- | --- | --- |
| Version 1 | 0.267 | 0.243 |
| The exact sum, with the values centered on their midrange | 0.119 | |
| **The exact sum, with the values centered on their mean** | 0.024 | 0.080 |

The exact sum needs a better exponential, because the old one never fell below 0.0007. Version 1 keeps
the fault: plain BERT imports still use it, so that nodes of 0.4.0 can run them.

**Rotation.** For NER, rounding the hidden values and the matrix after them was 45% of the variance.
A Hadamard transform across vectors needs no shuffle and no scaling.

| Values mixed | None | 8 | **16** | 32 |
| --- | --- | --- | --- | --- |
| Logit error of those two roundings | 0.0088 | 0.0062 | 0.0050 | 0.0050 |

The first and last figures are the root of the sum of squares of separate runs. Rotating the state and
the attention's output too left the total at 0.0104. Other failures: GPTQ's error feedback gained 3 to
9%, and 12% with 100 more calibration clauses. Centering the word embeddings, a smaller headroom and other
smoothing exponents changed less than the noise.

## Speed

On Ice Lake the engine was only as fast as OpenVINO for RoBERTa-base: 77 ms each. Time per clause relative to the old
register tile, as the median over 24 or 39 clauses that alternate between the variants:

| Tile: tokens by vectors | RoBERTa-base | MiniLM |
| --- | --- | --- |
| 8 by 2 | 1 | 1 |
| 12 by 2 | 1.02 | |
| 8 by 2, with weights prefetched into L1 | 0.98 | |
| **6 by 4, as two panels of the same layout** | 0.83 | 0.93 |
| The same with the L1 prefetch | 0.87 | 0.96 |

With the new tile, the engine is 1.30 to 1.61 times as fast as OpenVINO for one text at a time. In batches it
misses the target of 1.3 for the three base-sized models, at 1.13 to 1.25: OpenVINO gains from a batch, and
our kernel, which ran one text at a time, did not. The next section fixes that.

Texts of 50 bytes gain 9%. The tile was not timed on Zen 5. For MiniLM with windows, a third of the time is
outside the kernel: the interpreter runs with cold caches after each of the six calls. Skipping the last
segment's tokenization and caching the scratch layout took the total from 1.62 to 1.55 times the kernel's,
in single runs. One kernel call per span, and a compiled tokenizer, are the next steps.

## Stacks and unrolling

The guess was that batches lost by reading the weights once per text. So the kernel now takes a *stack*: several sequences
as the rows of one product, with attention per sequence. For RoBERTa-base and clauses of 72 tokens that alone gained nothing
measurable, in four alternating passes: 30 to 43 ms for stacks of one text and of 192, 320 or 512 tokens alike. The prefetch already
hid the weights. A benchmark of only the product showed the two real limits, in GMAC/s with weights from memory (medians of 15 alternating runs):

| Rows, for 768 by 3,072 | Loop of one group | Unrolled twice | Four times, with 1 prefetch | With 2 | With 4, which spills registers |
| --- | --- | --- | --- | --- | --- |
| 18 | 144 | 148 | 124 | 138 | 134 |
| 48 | 200 | 213 | 207 | 208 | 158 |
| 96 | 196 | 212 | 225 | 213 | 152 |
| 240 | 202 | 214 | 217 | 209 | 155 |

- Below about 50 rows the memory is the limit, so stacks gain up to 1.6 times for short texts, such as [redaction's](rooms.md#faster-redaction).
- In the best runs every variant but the last reached 340 of the peak of 351. The usual figure is far lower, presumably because the core's other
  thread takes half of the issue slots. Fewer scalar instructions then help. Two adjacent prefetches from one cursor were best in a second run: 6 to 13% from 48 rows on.

A matrix whose panel fits the L1 cache ran no faster (206 against 210), so blocking the inputs was not built. Running GELU and the normalization
four rows at a time took GELU's share of the samples from 4.2 to 3.5%. A cache of words took BPE from 1.17 to 0.43 ms a clause, and Unigram from 1.6 to 0.7.
The products are now 75 to 80% of the time, so twice OpenVINO's speed is out of reach with these instructions.

Ratios to the faster other runtime, alone and batched, in every run that we made. The manual has the last one with the longer texts.

| Model | 54 to 62 tokens | 102 to 115 tokens | Before, on the manual's texts |
| --- | --- | --- | --- |
| MiniLM-L6 | 1.48, 1.45 | 1.48, 1.71 | 1.61, 1.31 |
| MPNet-base | 1.53, 1.36; 1.29, 1.38; 1.76, 1.42 | | 1.56, 1.25 |
| BERT-base | 1.54, 1.43 | 1.38, 1.45 | |
| RoBERTa-base | 1.41, 1.26; with the cache of words 1.51, 1.43 | 1.59, 1.42 | 1.34, 1.20 |
| XLM-R-base | 1.47, 1.33 | 1.37, 1.27; with the cache of words 1.46, 1.26 | 1.30, 1.13 |

The same code gave MPNet 1.29 and 1.76, so the busy host's noise is larger than most differences between the rows. XLM-R in batches of long texts stays below the aim of 1.3.

## DeBERTa

Neither `microsoft/deberta-base` nor `microsoft/deberta-v3-base` could be downloaded, so it was not built.

## On Zen 5

After [the changes for a node's tasks](encoder-steps.md), with all cores busy. Ratios to the faster other runtime, alone and batched, in every run. The benchmark drew a few random lengths, whose mean was once 30 tokens and once 115,
against 69 for the clauses. It now takes quantiles. The last column also has less of the interpreter's work per call, which gained 7% for one text of MiniLM.

| Model | 30 to 34 tokens | 115 tokens | Quantiles, 65 to 76 tokens |
| --- | --- | --- | --- |
| MiniLM-L6 | 1.28, 1.37 | | 1.67, 1.39 |
| MPNet-base | 1.39, 1.36 | | 1.44, 1.35 |
| BERT-base | 1.34, 1.40 | | 1.46, 1.34 |
| RoBERTa-base | 1.39, 1.26 | | 1.25, 1.15; with seven passes 1.33, 1.38 |
| XLM-R-base | 1.31, 1.32 | 1.30, 1.38 | 1.38, 1.35 |

So the aim of 1.3 is met by a few percent, which is less than the noise: one of RoBERTa's two runs misses it. The loop of the products has 77% of XLM-R's samples, and runs within a tenth of the dot product rate.

## After the second round

The ratios to the faster other runtime in every run after [the second round of changes](encoder-steps.md#a-second-round), alone and batched. The first column lacks the prefetching and has stacks of 384 tokens.

| Model | One process | Eight processes on 8 cores | Two processes | Two processes, with slower cores |
| --- | --- | --- | --- | --- |
| MiniLM-L6 | 1.78, 1.62 | 1.91, 1.63 | | |
| MPNet-base | 1.59, **1.25** | 1.62, **1.29**; 1.52, 1.40 | 1.54, 1.43 | 1.56, 1.38 |
| BERT-base | 1.50, **1.23** | 1.69, **1.20**; 1.59, 1.30 | 1.35, **1.24** | 1.44, 1.40 |
| RoBERTa-base | 1.42, 1.32 | 1.55, 1.34; 1.50, 1.32 | 1.46, 1.36; 1.50, **1.25** | 1.56, 1.39 |
| XLM-R-base | 1.54, 1.39 | 1.48, 1.31 | | 1.62, 1.41 |

The last column is the median of each pass's ratio, and the others are ratios of medians, which the host's changing load disturbs more: the worst pass was up to 58% slower.

The aim of 1.3 is met for one text, and in batches only on average. When a core is fast, presumably because its other thread is idle, OpenVINO takes 1.5 times the dot products and our engine 1.2 times. A ratio of 1.3 would then need 1.14 times, of which the products' loop alone takes about 1.1.
