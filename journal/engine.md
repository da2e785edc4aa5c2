# The integer engine

## Problem

An answer costs about 170 to 280 segment executions, so the engine is the largest CPU cost of the
network. A node shares its core with over a hundred others, so every task starts with cold caches.
Results must be identical on every CPU.

Times are µs per request for one segment (4.9 million multiply-accumulates) on a shared 32-core
Zen 5 virtual machine under heavy unrelated load. Repeats differ by up to 2x, so the variants of each
table were interleaved call by call, and only ratios within a table are meaningful. "Cold" means
after reading 96 MiB of other memory.

## Library

From the survey that preceded the implementation:

| Option | Batch 1 / 8 / 32 | Bit-exact |
| --- | --- | --- |
| NumPy int32 | 5032 / 4479 / 4574 | yes |
| float32 BLAS within 2^24 | 706 / 336 / 305 | yes |
| ONNX Runtime | 342 / 172 / 152 | not on AVX2 |
| `torch._int_mm` | 1040 / 222 / 125 | not on AVX2 |
| Numba, plain loops | 351 / 354 / 269 | yes |
| Numba, tiled VNNI prototype | 30 / 28 / 29, cold 100 / 40 / 32 | yes |

## First version

It changed the prototype in several ways at once, which were not timed separately: activations are
`[channel, token]` on the wire, weights and biases are one sequential stream, the L1 norm is
accumulated while the state is written, scratch memory is on the stack, loops are not unrolled, and
kernels are called on plain buffers without NumPy or Numba's dispatcher. Each row below changes one
thing in that version.

| Variant | Hot 1 | Hot 8 | Cold 1 | Cold 8 |
| --- | --- | --- | --- | --- |
| First version (prefetch to L2, 4 KiB ahead) | 22.3 | 20.8 | 37.9 | 22.3 |
| No prefetch | 22.1 | 20.7 | 42.0 | 23.4 |
| Prefetch to L1 | 22.3 | 20.8 | 37.8 | 22.4 |
| Prefetch 16 KiB ahead | 22.3 | 20.9 | 38.1 | 22.5 |
| No huge pages | 22.5 | 20.9 | 39.2 | 22.6 |
| Vector float division in the normalization | 21.7 | 20.2 | 36.8 | 21.7 |
| Probe: half of the weight broadcasts (wrong output) | 18.1 | 16.7 | 35.4 | 19.0 |
| Probe: no layers, only the call | 1.5 | 0.3 | 14.5 | 2.0 |

Float division is exact for these operands, but 3% does not justify an exception to "integer only".

## Sharing broadcasts

The probe showed that one broadcast load per `vpdpbusd` was the limit. The usual remedy, two requests
per pass, does nothing for a batch of 1. Instead one 64-bit broadcast carries two channels' weights
and is multiplied by the tokens and by the tokens with adjacent lanes swapped.

| Variant | Hot 1 | Hot 8 | Cold 1 | Cold 8 |
| --- | --- | --- | --- | --- |
| 32-bit broadcasts | 23.5 | 22.6 | 41.9 | 23.1 |
| **64-bit broadcasts, tile of 16 (chosen)** | 19.4 | 18.4 | 39.9 | 21.1 |
| the same without prefetch | 19.2 | 18.2 | 49.9 | 23.0 |
| tile of 24 | 19.3 | 18.3 | 41.3 | 21.0 |
| tile of 12 | 20.0 | 19.1 | 41.4 | 21.4 |
| 128-bit broadcasts | 19.7 | 18.7 | 41.4 | 22.0 |

The dot product instructions alone took 13.6 µs in that run, so the kernel is at 74% of the roofline.
The rest is normalization, shifts and saturation. Of a cold single request, about 14 µs is the
interpreter and call path missing the cache, with no layer run. Hashing and pooling add 4 µs to
segment 0 for a typical clause (about 20 µs cold), and 0.6 ms for 64 KiB.

## No compilation cache

Numba's cache ignores constants from other files and can then return wrong results. The kernels are
mostly LLVM IR with rolled loops, and loading, compiling and the self-test take 1.3 s together, once per
parent process. That is too little to justify a cache, its invalidation and a writable directory.
Calling the compiled entry point directly also makes recompilation after a fork impossible.

## Memory after fork

A child that runs all six segments dirties 148 KiB at batch 1, 216 KiB at batch 8, 600 KiB at batch 64,
and 1,392 KiB after every size from 1 to 64, where it stops growing. Building the engine in another
thread, to give LLVM its own malloc arena, gained little (1,304 KiB). Filling the free chunks of the
parent's heap before the fork gave 748 KiB, so about half is fragmentation.

## Wrong guesses

- The prototype selected its ARM back end from the `+dotprod` flag. LLVM does not report that flag
  for a Linux host, so ARM machines would have run the generic code. The engine now compiles a small
  dot product for the target and looks for `sdot`.
- The 256-bit VNNI back end first measured slower than AVX2 (87 against 67). That was an artifact of
  compiling it for an AVX-512 target, where LLVM splits and rejoins registers in the inner loop.
  Compiled for its own targets it takes 38 to 60, AVX2 72 to 149 and the generic back end 166 to 250.

## Byte products on AVX2

Most volunteers lack VNNI, and there the kernel took 3.7 times as long. These runs are on a shared
Zen 4 virtual machine whose sibling threads were busy. Variants alternate call by call; the table has
the 1st percentile and the median of 3,000 calls at batch 8, compiled for Haswell.

On registers, `vpmaddwd` and an addition take 0.19 ns for 16 products, and `vpmaddubsw` and an addition
0.20 ns for 32. Widening each result at once raises that to 0.31 ns. A segment therefore needs 58 µs
with 16-bit operands, 48 µs with bytes, and 31 µs if sums could stay in int16.

The plan was to rely on the 7 bits that ReLU leaves. Bounding the weights instead covers both matrices:
if the positive and the negative weights of a lane each add up to at most 128, no byte input can
saturate it. A greedy pass at start-up (0.3 s) groups rows into such runs and splits the few that do not
fit, so any weights are exact. The shipped model gets runs of 2 and 8, for a roofline of 38 µs.

| Variant | 1st percentile | Median |
| --- | --- | --- |
| 747e526 | 83.6 | 113.5 |
| State in int16 pairs instead of int32 | 81.4 | 111.4 |
| + `vpmaddubsw`, runs of 1 | 76.3 | 94.4 |
| + runs of 8 in the project matrix | 66.1 | 83.6 |
| **+ runs of 2 in the expand matrix** | 61.1 | 80.6 |
| runs of 3 and 8 | 59.9 | 78.9 |
| runs of 2 and 4 | 62.5 | 82.1 |

That is 1.4 times faster, and 62% of the roofline at the 1st percentile; the fastest call took 47 µs.
Runs of 3 need 7% more bytes, and runs of 4 were slower. A tile of 8 channels was 10% slower.
Saturating additions and an assembly barrier, meant to stop LLVM from reordering the sums, gained
nothing. A bound on the inputs at run time was dropped on paper: normalized values reach 68, too near
the limit that longer runs would need.

## What is left with VNNI

On Zen 4 the dot products alone take 23 µs. The int16 state lowered the median from 30.7 to 30.2 µs and
the fastest call from 27.8 to 27.0; a tile of 24 is within the noise of 16.

With every cache evicted, the interpreter dominates a call at batch 1. The kernel alone takes 50 µs, and
747e526 took 59, or 72 with the splitting of the result that its caller did. The list interface first
took 92. Remembering the valid sizes, in one plain loop, lowered that to 80.

## What is left with AVX2

The benchmark's roofline still timed `vpmaddwd`, which the kernel had overtaken. On a loaded Zen 5,
alternating call by call, `vpmaddubsw` with an int16 addition needs 27 to 29 µs for a segment's products,
and the kernel 41 to 44 µs at the 1st percentile: 62% to 67% in the median pair, against 81% to 85% with VNNI.

The generated code has about 26,400 multiplications per layer, where the roofline has 19,200. The
difference widens int16 sums, fills runs and mixes tokens in int16. That ratio, 73%, is the limit of this
schedule, and the kernel reaches about nine tenths of it. These ideas were counted, and not built:

| Idea | Count |
| --- | --- |
| Recenter each run's sum, so that runs of 3 fit the expand matrix | 11% fewer multiplications there, but 6% more vector operations, which are the next limit |
| Widen with a shift and two additions instead of a multiplication | 12% more vector operations |
| Runs of 16 or 24 in the project matrix, whose inputs have 7 bits | 2% of a layer |
| Runs of 6 when normalized values are small, with a second path otherwise | 12% fewer multiplications and 4% fewer vector operations, for a second copy of the weights |

## Prefetching into the first level

On an Ice Lake whose other cores were busy, variants alternated call by call: 1,500 calls of 32 requests. The table has the median
ratio to the kernel before, which took 27.2 µs per request in the median. The dot products alone had a ratio of 0.77 to 0.79.

| Variant | VNNI | AVX2 |
| --- | --- | --- |
| Normalization by a vector float division, instead of 16 scalar divisions | 0.98 | 1.00 |
| That, without prefetching | 0.98 | |
| That, prefetching into the first level instead of the second, 1 or 4 KiB ahead | 0.90, 0.89 | 1.00 |
| That division, two rows per iteration, and the former prefetch | 0.90 | |
| Two rows and the first level | 0.89 | |
| That, storing the swapped tokens instead of swapping them for each tile | 0.90 | |
| That, with `vpackusdw` as the hidden layer's clamp: 6 instructions for four accumulators instead of 9 | 0.86 | 0.99 |
| Probe: the float division, and every tile reads the same weights (wrong output) | 0.88 | |
| **First level, `vpackusdw`, and a long division in integer vectors** (a later run) | **0.89** | **1.00** |
| The same with the float division; with the scalar divisions | 0.89; 0.91 | 1.00; 1.01 |

The guess was that the instructions around the dot products were the gap. It was the weights: a layer's 38 kB stream from the second-level
cache for each request, and the probe shows that the prefetch now hides that. The first version's table, on a Zen 5, had shown no gain from it.
The long division equals the float one, so the kernel stays integer-only.

With AVX2 the kernel is bound by its instruction count, about 51,000 vector operations per layer on three ports, and nothing here changed that.

## Checking the inputs instead of ordering the weights

On a 32-core machine with only AVX2, the changes so far [gained nothing](node-cost.md#with-all-cores-busy), and the kernel was most of a node's time.
The greedy schedule bounded a run for *any* input, which allowed the expand matrix only runs of 2, each row with an offset to load. Real inputs are far smaller.
This is the Cauchy-Schwarz bound of a lane's sum, as a share of the int16 range, over 48 layers of 408 texts:

| Rows in a run | 4 | 6 | 8 | 12 | 24 |
| --- | --- | --- | --- | --- | --- |
| Median; maximum | 0.51; 0.87 | 0.67; 1.07 | 0.78; 1.21 | 1.02; 1.38 | 1.67; 2.17 |

So the kernel now checks each layer's inputs, for about 600 instructions. If they are within the bound, it sums runs of 6. Otherwise it multiplies one byte at a time, from the same
weights, which is exact for any input. The weights carry the offset of 128 instead of the inputs, so a pair cannot saturate while its inputs sum to at most 128, and the offset's
contribution is the same for every output. The project matrix has 7-bit inputs, which the schedule ignored: runs of 16 hold for any input. The token matrix fits as a whole. No row is
reordered or split, so the schedule and its 0.3 s at start-up are gone, and a segment has 307 kB instead of 394.

| Compiled for Haswell, on Ice Lake, alternating | Ratio to the schedule |
| --- | --- |
| Runs of 8, emitted accumulator by accumulator: LLVM spills | 1.12 |
| Emitted row by row | 1.00 |
| That, with a memory barrier after each row | 1.16 |
| That, with an empty assembly statement on each sum instead | 0.97 to 1.01 |
| The same on 320 texts instead of 32 | 0.89 |
| **Runs of 6, on 320 texts** | **0.88** |
| Probes: the check always passes (wrong output); always fails | 0.85; 1.94 |

The first 32 texts misled: 10% of their layers failed the check at runs of 8, against 2% on 632 texts. At runs of 6, 0.04% exceed the bound and at most 1.5% the pair's limit.
A text that is built to fail every layer takes twice as long as before, on AVX2 only.

Against the kernel of 0.4.0, on 320 texts, the final one has a ratio of 0.86 with AVX2 and 0.82 with VNNI. The VNNI ratio was 0.89 in runs
where the core's sibling thread was probably busier.

## Winograd's inner product

On Zen 5 the kernel was within 10 to 18% of its dot products, so only fewer of those could help. Real values are small: the project weights are at most 39, and a hidden value has 7 bits.
Two of the four vector pipes cannot multiply, and in a C loop one addition beside each `vpdpbusd` cost 0 to 6%. Winograd's identity replaces two dot products by one and two byte additions.
At two of every three rows that promised 1.5 times the project matrix's rate, or 16% of the kernel.

Variants ran in random order, 600 calls of 64 requests each, on a machine whose other cores were busy. The table has µs per request, as the 2nd percentile and the median.

| Variant | First run | Second run |
| --- | --- | --- |
| Dot products alone | 12.2, 12.8 | 12.1, 12.9 |
| Before | 13.5, 14.4 | 13.4, 14.6 |
| Two rows per iteration of the expand matrix | 13.4, 14.3 | |
| A float division in the normalization | 13.2, 14.2 | |
| **Two of every four rows share an instruction, tile of 16, and those two rows per iteration** | 12.1, 13.1 | 12.1, 14.0 |
| The same with a tile of 12; of 8 | | 12.3, 14.1; 12.9, 14.7 |
| With the float division: two of four rows; of three; of six | 11.9, 12.9; 12.0, 13.0; 12.5, 13.4 | 11.9, 13.7 |

The gain is 10% at best and 4 to 9% in the median. In an earlier run on a busier machine it was 0 to 3%, and pairing every row lost 0 to 3%: the idle pipes are probably a sibling thread's to use.
Zero weights and inputs ran no faster than real ones, so the data's power draw is not the cause.

It is selected only for `znver5`. Intel's two 512-bit ports both multiply, so it would lose there, and Zen 4 is not measured. The expand weights span the whole byte, so their sums with inputs overflow.
With AVX2 the identity saves nothing: a pair of rows takes four operations either way. One level of Strassen's algorithm would save about 5% there, on paper, and needs more checks at run time.

**AVX2 on real hardware.** On a 32-core EPYC without AVX-512 and with all cores busy, a segment took 58 to 60 µs against 44 to 50 for the dot products, in three runs. The inner loops hold no instruction to spare.
