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
a batch's work takes over. The constants of the disk reproduce the 546 and 233 bytes per answer of [an earlier measurement](../docs/storage.md#size-and-limits).

## The check

[The manual](../docs/sizing.md#accuracy) compares four runs with MiniLM. They were visible during the fit. Two constants come from them: the half of the idle
cost that follows the number of nodes, and the memory per node. The model's measured costs were multiplied by 1.12, for the tokens of the request ID that the benchmark adds to each text.

- **The aim of 30% is met** for the operator's cores, the bytes sent and the memory, in the three runs that did not saturate their machine.
- **It is missed for the volunteers** in two of them, by 35 and 31%. Those runs asked 45 to 48 members per committee instead of 39, and an encoder that runs one text in each of 4,000
  processes is slower than the factor of 1.8 that the shipped model gave. We did not refit, because no other run would have been left as a check.
- **Saturation is not modelled.** At span 3 the scheduler made 6.6 batches a second instead of 23, so the operator's estimate was 42% too high. On 256 overloaded cores
  at 23,000 a minute it was 4.9 against 5.9, with the Zen 3's speed assumed, but that hides 41% too little for gateways and 46% too much for signers.
- No run checks a base-sized model. BERT-base took 87 ms on that Zen 3, which has no VNNI, and 300 a minute already overloaded it.
