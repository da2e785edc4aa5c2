# The baseline

Later versions are timed against the baseline, commit `e1558134e003`: the first on which
`venire bench` ran. Its model has the same layers and cost as today's.

The runs below alternate it with `4454fd2e7391` on an otherwise idle 32-core machine without VNNI,
where the engine uses its AVX2 back end. They use etcd, 5% paused, `withhold` and no churn, and every
answer passed its checks. Phases last only 6 or 10 s. The 30,000 phase follows the 12,000 one, so the
silent nodes are suspended during it.

```sh
venire bench --nodes 200 --rate 6000 --duration 6 --warm-up 2 --strategy withhold --churn 0
venire bench --nodes 4000 --rate 12000 --rate 30000 --duration 10 --warm-up 2 --strategy withhold --churn 0
```

| Nodes, rate per minute | Figure | Baseline, 3 runs | `4454fd2`, 3 runs |
| --- | --- | --- | --- |
| 200, 6,000 | p50 ms | 163, 113, 111 | 120, 115, 107 |
| | p99 ms | 254, 164, 163 | 196, 200, 168 |
| | CPU ms per answer | 206, 189, 185 | 160, 167, 169 |
| 4,000, 12,000 | Certified | 94.7, 91.3, 97.5% | 100% each |
| | p50 ms | 1,529, 1,567, 921 | 184, 211, 197 |
| | p99 ms | ∞ | 321, 448, 366 |
| | Asked per segment | 101, 108, 106 | 56, 54, 55 |
| 4,000, 30,000 | Certified | 21.0, 16.8, 18.9% | 100% each |
| | p99 ms | ∞ | 3,103, 2,452, 2,651 |
| | CPU ms per answer | 242, 358, 319 | 48, 48, 48 |

At 200 nodes latency did not improve. At 4,000 the baseline collapses;
[scheduling](scheduling.md) explains why and lists each change.
