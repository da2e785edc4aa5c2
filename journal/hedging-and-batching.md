# Hedging and batch sizes

Extra workers, spare checkers and frequent batches each shorten a wait and cost CPU. These trials
change one `scheduling` setting at a time. The
[method and its limits](../experiments/archive/README.md) apply. The defaults at both commits
were 2 workers, 1 to 5 spares, 45 batches/s, at most 128 requests a batch and 3 partial batches.
"No spares" extends only after a failure; 8 or 18 spares ask wide at once.

## Conclusions

- **Two workers.** Under `forge-worker` one worker needs 1.75 to 2.1 commits per batch against 1.3.
  Under `delay` it saves no CPU. A third, spare worker shortens execution from 66 to 45 ms under
  `withhold` with no clear gain in total latency. It gained in two of three unstable `delay` runs.
- **Extend late.** On a busy machine, asking wide delays the votes that are needed. No spares was
  best in saturation under `delay`, but certified less than the default under `withhold`. Asking
  wide was not tried on idle volunteers with their own CPUs, where it could win.
- **Fewer batches.** 24 a second halved p50 and p99 against 45, and even shortened the queue stage
  (56 against 69 ms). This was the largest clear effect.
- **Large batches in overload.** A limit of 256 certified 18 to 46% more than 128.

## First series, `eb9a60b`: saturation

The rates were chosen for a machine with VNNI. That was a wrong guess: this one saturated at
30,000/min. Its host withheld CPU in the first run of the `delay` rows and of two-worker `forge-worker`.

| 30,000/min | Certified % | p50 ms | p99 ms | Asked | CPU |
| --- | --- | --- | --- | --- | --- |
| delay, defaults at 20,000/min (first trial) | 99.5 / 100 / 100 | 1002 / 520 / 604 | 3264 / 944 / 1421 | 55 / 58 / 60 | 73 / 83 / 79 |
| delay, defaults | 87 / 100 / 100 | 1356 / 1214 / 888 | inf / 2172 / 1842 | 51 / 51 / 56 | 52 / 48 / 53 |
| 1 worker | 89 / 98 / 95 | 2222 / 1115 / 1217 | inf | 49 / 50 / 56 | 48 / 50 / 54 |
| spare worker | 81 / 97 / 100 | 2225 / 1200 / 1199 | inf / inf / 2817 | 48 / 53 / 55 | 55 / 52 / 56 |
| no spares | 83 / 100 / 100 | 1866 / 600 / 754 | inf / 2114 / 1915 | 42 / 49 / 44 | 45 / 53 / 47 |
| 8 spares | 87 / 99.97 / 98 | 2199 / 1264 / 1295 | inf / 2771 / inf | 58 / 61 / 59 | 57 / 54 / 52 |
| 18 spares | 71 / 85 / 90 | 2823 / 1958 / 2000 | inf | 75 / 75 / 76 | 72 / 64 / 64 |
| 18 batches/s | 96 / 100 / 90 | 1408 / 961 / 1693 | inf / 2150 / inf | 51 / 53 / 51 | 52 / 51 / 56 |
| 30 batches/s | 91 / 100 / 98 | 1777 / 1134 / 1153 | inf / 3552 / inf | 50 / 57 / 52 | 49 / 57 / 52 |
| 90 batches/s, 6 partial | 85 / 91 / 96 | 1944 / 1535 / 1550 | inf | 50 / 57 / 53 | 51 / 54 / 61 |
| 2 partial | 96 / 100 / 95 | 1619 / 848 / 1075 | inf / 1717 / inf | 48 / 53 / 53 | 48 / 55 / 52 |
| withhold, defaults | 97 / 97 / 96 | 1110 / 1506 / 1208 | inf | 69 / 64 / 64 | 57 / 56 / 57 |
| no spares | 76 / 90 / 93 | 2604 / 1182 / 1174 | inf | 51 / 55 / 53 | 57 / 53 / 52 |
| 18 spares | 49 / 64 / 58 | inf / 2297 / 2728 | inf | 83 / 87 / 88 | 49 / 61 / 54 |
| spare worker | 99.8 / 87 / 98 | 1265 / 1805 / 1049 | 3094 / inf / inf | 66 / 66 / 69 | 58 / 63 / 60 |
| forge-worker, defaults | 90 / 96 / 91 | 2954 / 1367 / 1842 | inf | 47 / 51 / 47 | 67 / 73 / 64 |
| 1 worker | 52 / 83 / 77 | 5302 / 3130 / 2570 | inf | 54 / 52 / 52 | 136 / 103 / 87 |

The `withhold` rows and the last row ran after the overload below, on the same clusters. Their first
trial, at 20,000/min, had a p99 of 1175 / 955 / 910 ms. A request counts in the trial in which it
was sent, even if it ended later.

| 90,000/min offered, delay | Certified/min | CPU |
| --- | --- | --- |
| defaults | 30550 / 30980 / 32420 | 44 / 45 / 46 |
| batches of at most 48 | 19390 / 30970 / 18890 | 54 / 54 / 54 |
| batches of at most 256 | 37370 / 45330 / 38360 | 50 / 40 / 42 |
| 2 partial | 28880 / 25670 / 37980 | 43 / 47 / 46 |
| no spares | 41650 / 48970 / 33270 | 41 / 37 / 39 |
| 8 spares | 26580 / 30900 / 22040 | 48 / 46 / 48 |

After this series, `21a5057` dropped spares on saturated nodes and kept two batches in flight.

## Second series, `6044dc9`: 12,000/min

The scheduler now penalized late votes, and `delay` was adapted to that rule. The first trial of
each run, `delay` at 8,000/min, had a p99 of 307 to 513 ms with 52 to 59 asked.

| withhold, all certified | p50 ms | p99 ms | Asked | CPU |
| --- | --- | --- | --- | --- |
| defaults | 468 / 399 / 396 | 1020 / 1065 / 726 | 76 / 78 / 78 | 139 / 135 / 138 |
| no spares | 335 / 362 / 321 | 850 / 767 / 786 | 65 / 67 / 65 | 133 / 133 / 132 |
| 8 spares | 475 / 461 / 439 | 819 / 930 / 883 | 88 / 83 / 85 | 141 / 138 / 137 |
| spare worker | 406 / 440 / 410 | 798 / 940 / 954 | 76 / 79 / 79 | 135 / 143 / 145 |
| 24 batches/s | 185 / 188 / 205 | 462 / 453 / 351 | 64 / 62 / 66 | 117 / 116 / 115 |

| delay | Position in the run | Certified % | p50 ms | p99 ms | Asked |
| --- | --- | --- | --- | --- | --- |
| defaults | 6 / 4 / 9 | 100 / 100 / 100 | 1327 / 1300 / 1575 | 5795 / 2744 / 2838 | 134 / 139 / 156 |
| 1 worker | 5 / 5 / 8 | 100 / 97 / 89 | 915 / 2413 / 2182 | 1458 / inf / inf | 115 / 179 / 187 |
| spare worker | 9 / 2 / 2 | 89 / 100 / 100 | 1274 / 588 / 1416 | inf / 1088 / 2590 | 112 / 93 / 147 |
| no spares | 2 / 9 / 6 | 100 / 94 / 92 | 1161 / 1964 / 2741 | 1916 / inf / inf | 111 / 152 / 197 |
| 8 spares | 4 / 7 / 4 | 94 / 96 / 54 | 2277 / 3115 / 6538 | inf | 117 / 207 / 229 |
| 18 spares | 8 / 1 / 3 | 77 / 100 / 83 | 3941 / 629 / 5784 | inf / 1493 / inf | 182 / 98 / 230 |
| 15 batches/s | 3 / 6 / 7 | 100 / 100 / 98 | 1710 / 1987 / 1906 | 2956 / 3715 / inf | 115 / 144 / 181 |
| 24 batches/s | 7 / 8 / 5 | 75 / 68 / 86 | 4198 / 3898 / 3118 | inf | 178 / 214 / 193 |
| 90 batches/s, 6 partial | 1 / 3 / 1 | 100 / 100 / 100 | 1317 / 1324 / 989 | 2767 / 2350 / 1684 | 87 / 111 / 95 |

The `delay` table cannot rank the settings, because the state degraded from trial to trial. It
exposed a defect: up to 230 nodes were asked per segment, where `eb9a60b` asked about 50 in threefold
overload. The inferred cause is a feedback loop: honest nodes on a busy machine are penalized and
skipped, skips enlarge the quorum, and that adds load. The scheduler has since stopped penalizing
lateness in saturation, and bounds the share of ranks that it avoids. These trials were not repeated
after that change.
