# Fault scenarios in lanes

## Problem

The full check took 57 minutes on 32 Zen 5 cores, of which about 45 were the 23 scenarios, one at a time. A scenario uses about 4 cores on average. No scenario's
limits, timing, workload or seed may change for this.

## Options

| Option | Result |
| --- | --- |
| One pytest worker per lane | Not built. It cannot give one scenario several lanes, and the two tests of `noisy-tenant` share a run. |
| Four lanes of 8 cores, on an EPYC (6f2d476) | Three groups of scenarios took 180, 184 and 115 s, against 346, 466 and 267 s in series. Ten scenarios passed both ways. `light-overload` failed both ways, while the host took a tenth of the time or more. My filter of the output lost the latencies. |
| The same on a 2.8 GHz Ice Lake (d6dfa88) | **`single-failure` and `partitions` failed,** and I stopped the run after 10 minutes. The host took 4 to 42% of the cores meanwhile, so the lanes' part in that is not known. |
| **Two lanes of 16, and the overloads alone** (93ff235) | All pass there, in 22 minutes, with almost no time stolen. The whole check takes 37. |

| p50 and p99 of the timed requests on the Ice Lake, s; one run each | Four lanes, with stolen time | Two lanes |
| --- | --- | --- |
| `single-failure` | 1.23, 5.35 | 0.10, 0.58 |
| `random-faults` | 1.31, 5.87 | 0.10, 0.38 |
| `partitions` | 1.48, 9.06 | 0.09, 5.39 |
| `rolling-outages` | 1.08, 2.39 | 0.08, 0.29 |
| `mass-failure` | 0.55, 2.06 | 0.07, 0.45 |
| `mass-withholding` | 0.54, 3.38 | 0.09, 0.87 |
| `gateway-steps` | 0.72, 3.23 | 0.15, 2.18 |

## The overloads

They pin 150 nodes to two cores, which the quiet tenants alone nearly fill on the Ice Lake. With the machine's other 16 cores busy, even 718f967 failed `light-overload`,
with a delay of 1.78 s of at most 1.5. Alone, it and `noisy-tenant` passed twice each, and the latter's worst delay was 1.43 s. The virtual machine shows no hardware
threads, so the cause is a guess: a pinned core shares its physical one.

## What remains

The aim of 30 minutes is missed on that machine: installation and linters take 1, the tests 9, the other fault tests 5.5 and the scenarios 22. No window's latencies have been
compared with a serial run on an idle machine. Three lanes are untried.

## Lanes by the cores' speed

On 32 Zen 5 cores, four lanes ran the 24 scenarios in 13.7 minutes (867704e). Two failed for [a cause](bugs/sleep-fails-under-libfaketime.md) that has nothing to do with the lanes. The longest delay
of `single-failure` was 0.81 s of the allowed 1.5. The latencies are near those of two lanes on the Ice Lake, and far from its four:

| p50 and p99, s; one run | Four lanes on Zen 5 |
| --- | --- |
| `single-failure` | 0.12, 0.35 |
| `random-faults` | 0.11, 0.36 |
| `partitions` | 0.12, 5.45 |
| `rolling-outages` | 0.11, 0.48 |
| `mass-failure` | 0.10, 0.92 |
| `mass-withholding` | 0.10, 1.14 |
| `gateway-steps` | 0.12, 0.30 |

A fixed size is thus either slow on one CPU or unsafe on the other. The test now times a Python loop on all cores for 2 s, and gives each lane 85% of the speed of 8 Zen 5 cores, within 8 to 16 cores.

## With the archive's process

`single-failure` failed once with nothing else on its 30 cores: two delays were 2.02 and 1.51 s, of an allowed 1.5. For 32 s every request was slow, and even the probes of idle processes took
three to five times as long, so I suspect the host. Its steal was not recorded. A second run, on 8 cores beside three other scenarios, had at most 1.24 s. Nothing was changed between them.
