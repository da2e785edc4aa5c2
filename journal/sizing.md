# The estimate of `venire plan --model`

## Problem

An operator could not tell which machines a model needs, or whether the network is cheaper than running it. The only figures were costs per answer
at low rates, which say nothing about 30,000 a minute, because most of the operator's work is per batch.

## Design

The command measures what depends on the model and the CPU: the engine's time, the sizes of texts, activations and outputs, and one BLS signature as the
speed of everything else. Each role's CPU time is linear in six rates. Starting a real network instead would take minutes, and could not reach the rates in question.

The coefficients were chosen by hand from these phases of 12 s, with the shipped model and 4,000 nodes, a fifth of them withholding, on 32 Zen 3 cores. Cores are sums over a role.

| Span; answers a minute | Batches a second | Asked per committee | Gateways | Signers | Log | Nodes | Sent per answer, kB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1; 1,980 | 31.2 | 38.3 | 2.89 | 2.87 | 0.74 | 6.18 | 303 |
| 1; 19,960 | 28.9 | 36.6 | 3.38 | 2.81 | 0.75 | 10.9 | 232 |
| 6; 260 | 4.3 | 43.5 | 0.63 | 0.47 | 0.36 | 0.68 | 51 |
| 6; 39,805 | 28.8 | 38.7 | 2.51 | 1.89 | 0.73 | 11.9 | 9.4 |

The fit is within 8% of each cell. A batch costs the operator 114 ms, a task 0.3 ms and a request 1 ms. Batches come at the scheduler's pace of 29 a second, until its limit on
a batch's work takes over. The constants of the disk reproduce the 546 and 233 bytes per answer of [an earlier measurement](../docs/storage.md#disk-space).

## The check

| Run of MiniLM; estimate and measurement | Operator's cores | Volunteers' cores | Sent to nodes per answer | A gateway's memory, MB |
| --- | --- | --- | --- | --- |
| Span 6, 515 a minute, 4,000 nodes on Zen 3 | 2.0; 2.3 | 8.5; 12.9 | 42; 46 kB | 410; 384 |
| Span 1, the same | 2.7; 3.3 | 9.8; 14.1 | 5.2; 6.7 MB | 410; 379 |
| Span 6, 260 a minute, 1,000 nodes on Ice Lake | 1.8; 1.5 | 2.9; 2.6 | 37; 32 kB | 215; 207 |
| Span 3, 1,370 a minute, which saturated the Zen 3 | 4.2; 2.9 | 22; 26 | 1.1; 1.1 MB | 410; 382 |

These four runs were visible during the fit. Two constants come from them: the half of the idle
cost that follows the number of nodes, and the memory per node. The model's measured costs were multiplied by 1.12, for the tokens of the request ID that the benchmark adds to each text.

- **The aim of 30% is met** for the operator's cores, the bytes sent and the memory, in the three runs that did not saturate their machine.
- **It is missed for the volunteers** in two of them, by 35 and 31%. Those runs asked 45 to 48 members per committee instead of 39, and an encoder that runs one text in each of 4,000
  processes is slower than the factor of 1.8 that the shipped model gave. We did not refit, because no other run would have been left as a check.
- **Saturation is not modelled.** At span 3 the scheduler made 6.6 batches a second instead of 23, so the operator's estimate was 42% too high. On 256 overloaded cores
  at 23,000 a minute it was 4.9 against 5.9, with the Zen 3's speed assumed, but that hides 41% too little for gateways and 46% too much for signers.
- No run checks a base-sized model. BERT-base took 87 ms on that Zen 3, which has no VNNI, and 300 a minute already overloaded it.

## A second fit

On Zen 5, the unchanged estimate gave 163 volunteers' cores and 5.1 of the operator for BERT-base on 256 cores, against 169 and 5.5. In three small networks it was 0.3 to 0.4 cores too low for the operator, or 29 to 42%,
so the idle costs rose by 395 ms a second. [An encoder's tasks](encoder-steps.md) then became 12 to 22% cheaper, and the volunteers' factor fell from 1.8 to 1.6. [The manual](../docs/sizing.md#accuracy) has the result: all within 30%, one of them barely,
but on the runs that were fitted. Two runs on 8 cores were discarded, because other programs took a sixth of those cores and the pool failed 12 and 55% of the requests.

- **The larger error is the command's own timing.** The same MiniLM took 2.3 to 4.0 ms within 20 minutes, presumably by whether the core's other thread was busy. No factor fits both cases.
- For MiniLM at 29,854 and 37,834 a minute on 256 Zen 4 cores, the volunteers used 156 and 203 cores. The command did not run there. Scaled to the 6.35 ms that the benchmark measured, it would give about 208 and 263, or 33 and 30% too much.
- For the shipped model at span 1 and 30,000 a minute on many machines, it gave 8.0 against 15.7, before the factor fell.

## The operator's time per answer

`venire bench --nodes 4000 --rate 30000 --span 6 --segment-ms 3.5 --strategy withhold --duration 30 --warm-up 15`, with CUAD's clauses, on 16 Zen 5 cores beside a test suite. In one run, this **emulated** pool certified everything at a p99 of 2.2 s,
and the operator spent **14.0 CPU ms** per answer, against 18 to 21 for running BERT-base in batches. Signers took 5.6 of them, in 48 batches a second of 10 requests each. The outputs are the shipped model's, so the cost of 768 numbers per reply is missing.

## Timing with all cores busy

The command's own timing varied most, so it now runs in one process per core for 3 s, and the volunteers' factor fell from 1.6 to 1.25. On 256 Zen 4 cores, a node's execution took 1.12 times the engine's.
Each estimate below was recorded before its run, for the nominal rate, and is followed by the measurement. Each ran once. All but the last ran on Zen 5 with `--strategy withhold`, for 25 to 40 s.

| Run; nominal and offered rate a minute | Operator's cores | Volunteers' cores |
| --- | --- | --- |
| MiniLM, 400 nodes on 8 quiet cores; 700, 658 | 2.2; 2.13 | 2.1; 2.57 |
| BERT-base, 200 nodes on 8 quiet cores; 120, 108 | 1.1; 0.92 | 1.9; 1.71 |
| MiniLM, 100 nodes on 2 shared cores; 90, 102 | 0.8; 0.77 | 0.2; 0.27 |
| *An encoder's task then got 1.3 ms more, from these three* | | |
| MiniLM with windows at span 2, 300 nodes on 8 quiet cores; 400, 348 | 1.72; 1.51 | 2.34; 2.00 |
| MiniLM with windows, 150 nodes on 2 shared cores, which failed 9%; 180, 178 | 1.02; 0.91 | 0.56; 0.69 |
| RoBERTa-base, 60 nodes on 2 shared cores; 40, 45 | **0.90; 0.64** | 0.35; 0.35 |
| *The idle cost then fell from 850 to 645 ms a second, because the idle processes had become cheaper* | | |
| MPNet, 80 nodes on 2 shared cores; 40, 40 | 0.65; 0.67 | 0.40; 0.36 |
| MiniLM at span 3, 120 nodes on 2 shared cores; 80, 96 | 0.69; 0.79 | 0.29; 0.40 |
| MiniLM with windows, 60 nodes on 2 shared cores; 120, 137 | **0.63; 0.98** | **0.19; 0.30** |
| MiniLM, 4,000 nodes on 256 Zen 4 cores, at b4295e95, before the idle cost fell; 31,000 | 6.80; 6.55 | 137; 157 |

The three runs on quiet cores, and that on 256, are within 20%. Two of the six on shared cores miss 30%, in opposite directions. Most of their operator's time is idle wakeups, which the estimate scales by the speed of a signature, and the neighbors changed that speed between the estimate and the run.
