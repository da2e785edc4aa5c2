# Pretrained transformers in integers

## Problem

Users want their own models. ONNX Runtime's int8 results change with the batch and the CPU, so a
committee cannot compare them. The requirements were 99% equal labels, a cosine similarity of 0.995,
no overflow for any file, and more speed than the float-assisted runtimes.

## Choices

| Question | Choice | Rejected |
| --- | --- | --- |
| Lanes | Output channels | Tokens, as in the shipped model: padding 70 tokens to a multiple of 16 wastes a tenth |
| Nonlinearities | Polynomials with `vpmulhrsw`, 32 values per instruction | Tables, which need gathers |
| Too many tokens | A certified error | A flag on a truncated result, which a caller can overlook. Windows, which make an activation as large as 25 MB |
| Character tables | Recorded from `tokenizers` at import | `unicodedata`, which differs between Python releases |
| Float model for calibration | 70 lines of NumPy | PyTorch, for its size |
| Confidence | Softmax by 20 squarings of a double | `exp`, which differs between C libraries |

These were decided by reasoning; the rejected forms were not built. The tokenizer equals `tokenizers`
0.23 on every code point, alone and inside a word, and on 50,000 random mixtures, for BERT's uncased,
cased and multilingual vocabularies.

## Accuracy

Mean cosine similarity on 40 training clauses. Smoothing divides a channel by a power of its range,
and multiplies its weights by that.

| Exponent after LayerNorm, after GELU | MiniLM-L6 | E5-small | BERT-base |
| --- | --- | --- | --- |
| 0.5, 0.5 (the prototype's) | 0.9952 | 0.9986 | 0.9328 |
| 0.5, 0.15 | 0.9988 | 0.9996 | 0.9957 |
| **0.5, 0** | 0.9990 | 0.9997 | 0.9983 |
| 0.25, 0 | 0.9989 | 0.9997 | 0.9983 |
| 0.75, 0 | 0.9990 | 0.9997 | 0.9982 |

A few hidden units reach values in the hundreds on rare tokens. Smoothing enlarged their weights until
the other weights of each column had few levels left. More bits for the residual changed nothing.

DistilBERT's logit difference has a mean error of 0.11, which flips 7 labels of 1,000, or 9 after a later import on another CPU.
Alone, the word
embeddings cause a deviation of 0.02, the segment boundaries 0.05, attention 0.06 and the feed-forward
blocks 0.11, of which 0.075 is the rounding of their hidden values. Two remedies failed:

- GPTQ's error feedback (`experiments/error_feedback_rounding.py`) gave 0.096 to 0.123, and 0.9989 to
  0.9992 for MiniLM, depending on the damping.
- A separate scale for the 32 or 256 largest hidden units lowered the 0.075 only to 0.074 or 0.060.

## Speed

On Zen 5 the engine took 3.3 ms per clause for MiniLM-L6, 6.5 for E5-small, 11.2 for DistilBERT and 21.4
for BERT-base: 1.7, 1.8, 1.3 and 1.4 times as fast as the faster of ONNX Runtime and OpenVINO. One MiniLM segment of 66 tokens takes
785 µs at best, against 562 µs for its dot products. Removing one subroutine at a time gives:

| Part | µs |
| --- | --- |
| Matrix products, with rescaling | 652 |
| Softmax | 42 |
| Residuals and LayerNorm | 33 |
| Packing keys and values | 17 |
| GELU; other quantization | 11; 11 |
| Python and the copies | 32 |

Tiles of 6 and 12 tokens took 790 and 802 µs. Tokenization took 122 µs a clause, because `re` scans
every range above U+FFFF before it rejects a character; matching the complement instead takes 48 µs.

ONNX Runtime's optimizer does not fuse the attention of our export. It does for
`Xenova/all-MiniLM-L6-v2`, which was then slower: 13.4 against 12.0 ms at 77 tokens.

## MiniLM-L6 on 4,000 nodes

One 25 s run each at 8c2d92e, under `withhold`, on 32 cores with AVX2 only. The kernel's share is that of
compiled code among the busy samples of `perf`. Running the model directly takes 21 CPU ms with AVX2, so
at these rates the operator spends more than it would alone.

| Span | Offered a minute | Certified | p50 | p99 | Kernel | Operator CPU per answer | Egress per answer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 600 | 99.6% | 0.66 s | 2.6 s | 49% | 354 ms | 6.5 MB |
| 1 | 1,200 | 95.2% | 1.1 s | infinite | 64% | 187 ms | 6.9 MB |
| 6 | 1,200 | 92.5% | 1.3 s | infinite | 81% | 151 ms | 25 kB |

The rest got 429 although six or more cores were idle.

### With the rebuilt scheduler

Single phases of 20 s at 292de10, under `withhold`, on 32 Zen 5 cores with VNNI. Training and other
benchmarks used 3 to 5 cores, and their samples are excluded. The kernel's share is the approximate
range over 5 s windows. The dishonest nodes turn in a run's first phase. Every request was certified.

| Run | Span | Offered a minute | Batch size | p50 ms | p99 ms | Kernel | Node, operator CPU ms per answer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1 | 600 | 1.0 | 88 | 473 | 10-18% | 662, 288 |
| 1 | 1 | 1,500 | 1.0 | 111 | 391 | 18-22% | 467, 221 |
| 1 | 1 | 2,400 | 1.3 | 195 | 514 | 23-26% | 396, 166 |
| 2 | 1 | 3,000 | 2.7 | 636 | 4,570 | 24-34% | 322, 90 |
| 2 | 1 | 3,600 | 2.8 | 695 | 2,522 | 27-36% | 282, 86 |
| 3 | 6 | 3,600 | 1.5 | 140 | 490 | 34-43% | 236, 91 |
| 3 | 6 | 4,800 | 2.3 | 237 | 691 | 46-50% | 212, 64 |
| 4, patched | 1 | 3,600 | 6.1 | 467 | 3,067 | 30-43% | 304, 63 |
| 4, patched | 1 | 5,400 | 14.9 | 802 | 1,350 | 49-52% | 219, 37 |

Nothing is shed any more, but the kernel's share misses 60%. This CPU runs the model in 3.3 ms instead
of 21, so a segment of one clause takes 0.55 ms of a task's 2.1 ms. At 2,400 a minute the interpreter
has 29% of the samples, BLS 15%, Linux 14% and OpenSSL 4%.

Batches stay under three requests even at saturation. The likely cause is that the smallest batch and
a tenant's burst are 1.4 ms of estimated cost, and one clause is about 1 ms. Run 4 tested this with
`experiments/archive/large_encoder_batches.patch`, which raises the batch interval, the smallest and the
full batch and the foreground's rate together; their separate effects were not measured. It sustains
over twice the rate within 2 s, and still misses 60%. It was rejected, because its interval would also
delay the shipped model. Two ideas were not tried: a batch size and interval per model, and running a
short task on the event loop if its segment is resident.
