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

The aim of 30 minutes is missed on that machine: installation and linters take 1, the tests 9, the other fault tests 5.5 and the scenarios 22. Three lanes are untried.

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

## Each window against a serial run

One virtual machine with 32 EPYC cores (family 25, no VNNI) ran 70fd7a00 in its default of two lanes of 16 cores, and then with `CHAOS_LANES=1`, once each. The two overloads always run alone, and
were left out. **All 22 scenarios passed in lanes, in 13.5 minutes, and all 21 that ran serially passed, in 37. The latencies differ: lanes are slower.**

Neither run had stolen time in 73 windows. In lanes, the p50 is higher in 66 of them, by a median over all of 15 ms (19%), and the p99 in 53, by 47 ms (32%).
The largest p99 of a `delay` window was 0.59 s serially and 1.14 s in lanes, while the host took 0.9 cores. A window's delay may be 1.5 s.

Two lanes are the fewest, so only a serial run removes the difference on this CPU, and its scenarios alone exceed the 30 minutes of the whole check. Slower requests bring a scenario nearer to its
latency limits, so lanes risk a false failure. The comparison does not separate the neighbor's load from having 16 cores instead of 32, and Zen 5's four lanes have not been compared.

The table gives p50/p99 in ms of the timed requests. Windows are in the scenario's order, without those of probes, outages and refusals. Most hold under 100 requests, so their p99 is the slowest one.
The windows of `random-faults` do not correspond between the runs. `inf` is an expected refusal.

| Scenario | Run | Whole run | Windows |
| --- | --- | --- | --- |
| `single-failure` | Serial | 76/224 | 78/161 74/101 79/198 76/143 78/571 80/161 79/166 70/132 69/127 74/560 74/133 73/160 74/163 75/133 79/157 76/344 77/285 79/567 76/584 89/507 78/155 76/594 74/132 79/149 71/565 75/579 86/132 78/156 79/160 78/142 |
| | Lanes (0.93 cores stolen) | 117/662 | 137/466 115/207 124/289 125/305 127/662 139/277 123/279 130/318 191/1138 131/304 137/714 110/223 108/212 108/209 111/205 104/294 109/149 109/606 108/702 101/505 113/251 104/646 110/173 95/231 106/882 111/619 103/193 98/186 93/161 104/184 |
| `random-faults` | Serial | 82/572 | 72/106 80/106 90/126 83/130 81/103 97/620 78/128 76/111 79/152 75/95 82/102 75/134 84/159 |
| | Lanes (1.55 cores stolen) | 125/707 | 153/200 108/215 111/131 121/253 101/119 211/686 120/174 100/426 175/686 110/210 100/197 86/112 |
| `partitions` | Serial | 87/5590 | 85/663 86/141 86/608 89/527 88/922 90/546 84/585 79/165 87/253 81/147 82/788 71/121 82/163 82/203 83/141 |
| | Lanes (1.60 cores stolen) | 136/5670 | 121/749 123/209 121/758 160/651 125/1050 137/630 114/512 172/346 127/949 124/678 133/565 141/197 127/679 92/180 100/280 |
| `rolling-outages` | Serial | 76/281 | 75/154 75/163 75/133 76/279 76/169 76/371 76/172 76/202 |
| | Lanes | 93/599 | 94/236 94/247 93/214 92/788 86/195 89/484 97/225 97/655 |
| `mass-failure` | Serial | 73/260 | 73/132 73/140 69/105 |
| | Lanes | 94/1150 | 88/212 87/308 90/128 |
| `mass-withholding` | Serial | 77/166 | 79/181 72/105 |
| | Lanes | 97/791 | 95/182 94/124 |
| `false-estimates` | Serial | 76/247 | 76/373 74/103 |
| | Lanes | 98/277 | 94/390 93/175 |
| `gateway-steps` | Serial (2.04 cores stolen) | 110/382 | 75/117 70/116 107/151 78/131 77/164 193/302 184/296 |
| | Lanes | 92/186 | 96/153 86/151 83/164 102/167 73/79 86/97 90/107 |
| `no-quorum` | Serial (0.71 cores stolen) | 193/inf | 81/135 84/210 82/142 |
| | Lanes | 532/inf | 98/159 86/170 105/202 |
| `outages` | Serial | 115/7025 | 93/166 136/407 74/164 75/173 94/116 71/116 70/106 80/174 77/109 |
| | Lanes | 151/6907 | 95/120 131/331 84/105 92/158 103/153 91/239 96/151 142/299 96/142 |
| `lost-disks` | Serial | 79/7330 | 68/118 75/189 77/141 86/201 84/136 78/128 |
| | Lanes | 97/7899 | 81/174 83/123 81/128 85/105 83/136 99/208 |
| `full-disks` | Serial | 235/8989 | 79/391 80/110 138/201 233/715 71/107 |
| | Lanes | 190/9014 | 88/450 109/161 172/648 80/1265 101/376 |
| `clock-jumps` | Serial | 83/190 | 86/128 78/149 81/137 77/125 78/116 81/132 85/160 76/173 |
| | Lanes | 96/232 | 96/190 96/616 101/188 86/152 95/194 93/128 88/139 82/157 |
| `isolated-gateways` | Serial | 79/159 | 78/154 86/112 |
| | Lanes | 90/624 | 88/247 86/380 |
| `split-takeover` | Serial | 87/393 | 88/687 81/143 |
| | Lanes | 100/196 | 116/886 106/163 |
| `dead-learner` | Serial | 77/166 | 69/121 77/99 |
| | Lanes | 88/195 | 101/181 80/105 |
| `no-nodes` | Serial | 1413/inf | 79/87 68/162 69/89 74/87 |
| | Lanes | 2558/inf | 83/159 79/130 74/89 100/115 |
| `stalled-uploads` | Serial | 84/148 | 78/132 |
| | Lanes | 94/174 | 93/136 |
| `wrong-start-clocks` | Serial | 78/177 | 87/177 77/145 86/188 68/89 78/127 73/185 76/158 84/133 73/89 71/88 |
| | Lanes | 94/208 | 103/223 87/139 97/171 86/171 103/174 86/143 89/139 88/208 92/220 88/131 |
| `distant-nodes` | Serial | 375/1169 | 379/573 376/619 381/1009 372/2096 |
| | Lanes | 399/1300 | 375/767 393/1045 478/604 395/1312 |
| `light-gateways` | Serial | 92/7165 | 84/129 85/177 105/159 87/1104 89/132 |
| | Lanes | 109/7843 | 155/258 92/266 97/214 89/577 101/143 |
| `failing-caches` | Lanes; no serial run, for lack of time | 109/424 | 129/407 117/269 91/198 99/696 119/214 |
