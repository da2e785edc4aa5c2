# One-machine measurements of version 2

[The manual](../docs/performance.md) has the method and the current figures. This entry has their
commits, the comparison with version 1, and the figures of version 1.

## Commits

| Runs | Commit | CPU |
| --- | --- | --- |
| `step` under each strategy, polling, `--varied` | `3ec66e1` | Zen 3, AVX2 |
| `idle`, `crashes`, `bulk`, `burst`, `noisy-tenant`, `overload` | `2ca2a71` | Zen 3, AVX2 |
| Steady load | `972ba7c` | Zen 3, AVX2 |

During `crashes` and `idle`, the virtual CPUs waited 112 s in total for the host, against 1 to 16 s in
the other groups of scenarios.

Under `bad-signature`, the gateways' verifiers used 5.6 CPU ms per answer, against 1.2 to 2.1 under the
other strategies, while only 21 of 32 cores were busy. That suggests that the verifiers are the limit,
but the rejections were not traced. In the nine `step` runs, the network used 39 to 50 CPU ms per answer,
of which gateways, signers and log used 11.5 to 18.8.

## Comparison with version 1

The versions alternated on one Zen 3 machine with AVX2 only, under `withhold` at 30,000 a minute for 20 s.
Each ran its own benchmark, so only version 2 used HTTPS for the client API.

| Run | Commit | Certified | p50, ms | p99, ms | Node CPU ms per answer | Operator CPU ms per answer | vCPU wait, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `747e526` | 95.0% | 1,982 | Infinite | 44.6 | 8.7 | 139 |
| 2 | `972ba7c` | All | 324 | 912 | 30.9 | 14.3 | 77 |
| 3 | `747e526` | 94.9% | 1,214 | Infinite | 42.5 | 8.7 | 47 |
| 4 | `972ba7c` | All | 200 | 572 | 28.0 | 12.6 | 1 |
| 5 | `747e526` | All | 866 | 2,017 | 42.2 | 9.0 | 1 |
| 6 | `972ba7c` | All | 257 | 696 | 29.6 | 14.5 | 112, including the 5-minute run |

Nodes use about 30% less CPU per answer, and the operator's processes 40 to 65% more. Version 1 was
saturated, which probably enlarged its batches and lowered its cost per answer; batch sizes were not recorded.

I expected 40,000 a minute to be sustained. Its p99 was 1,635 ms, and the four worst seconds were 39 to 42.
No lower rate was run for 5 minutes.

## Version 1 with VNNI

These figures were not remeasured on this CPU type: a virtual 32-core AMD Zen 5 with AVX-512 VNNI and
Python 3.11. Its host was shared: the same BLS signature took 123 to 230 µs at different times. Each
figure is one run at commit `1136ea1`, unless marked † for `8325016`. The client API used plain HTTP, and
the generator followed batch hints, which saved 30 to 40 ms on average at 30,000 a minute. Options and
commands are those of `747e526`.

| Measure | Result | Options |
| --- | --- | --- |
| Sustained rate: 5 minutes, 99.99% certified, p99 within 1 s | **78,000 a minute**; all 389,803 certified, p50 205 ms, p99 533 ms | `--rate 78000 --duration 300 --strategy withhold` |
| 84,000 a minute, which is at the limit | All certified; p99 1,098 ms, and 876 ms† | `--rate 84000` |
| 84,000 a minute under `delay`† | All 420,437 certified; p50 436 ms, p99 882 ms | `--rate 84000 --strategy delay` |
| 30,000 a minute for 5 minutes | All certified; p50 137 ms, **p99 208 ms**, p99.9 265 ms | `--rate 30000 --strategy delay` |
| A lone request on an idle network† | p50 62 ms | `--scenario idle --duration 15` |
| The minute in which a gateway, a signer and the log leader die | All certified; p99 224 ms, slowest 534 ms | `--scenario failover --rate 30000 --duration 60 --strategy delay` |
| 10,000 clauses in bulk beside 6,000 requests a minute† | 11.0 s; interactive p99 821 ms | `--scenario bulk --strategy delay` |
| Ten times 78,000 a minute, for 12 s | 80% of the earlier goodput; recovery in 3 s | `--scenario overload --rate 78000 --duration 12 --strategy delay` |
| 0% and 5% paused, for 20 s (commit `a2f9bec`) | p99 183 and 187 ms; 30.0 and 33.6 asked per segment | `--rate 30000 --dishonest 0 --churn 0 --paused P` |
| Memory per node (PSS) | 8.1 MiB at 30,000 a minute, 9.9 MiB at 84,000 | |
| Start of 4,000 nodes | 27 to 35 s | |
| Certificate, as JSON | 3.7 to 4.0 kB on average | |

The host's speed matters: at `3c8b91d`, two such runs at 30,000 a minute had a p99 of 225 and 354 ms.

### Where the time goes

| Mean latency, ms | Queue | Execute | Draw | Check | Verify | Settle |
| --- | --- | --- | --- | --- | --- | --- |
| Idle† | 0 | 11 | 12 | 12 | 4 | 19 |
| 30,000 a minute | 26 | 24 | 14 | 42 | 3 | 23 |
| 84,000 a minute | 80 | 69 | 26 | 133 | 7 | 38 |

A round cannot take less than about 6 ms: a 4 ms append, an fsync and 1.5 ms to combine and verify the
shares. Settlement adds 3 ms of pairings.

| CPU ms per answer | Nodes | Gateway loops | Relays | Gateway verifiers | Signers | Log | Total |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000 a minute, batches of 18 | 18.0 | 3.0 | 2.0 | 1.7 | 7.1 | 3.2 | 35.1 |
| 84,000 a minute, batches of 62 | 11.5 | 1.3 | 0.8 | 0.5 | 2.3 | 1.0 | 17.4 |

The roofline at 84,000 a minute, estimated for 240 executions per answer from costs with warm caches:

| Work | Unit cost | CPU ms per answer |
| --- | --- | --- |
| Kernel | 16 µs per execution | 3.8 |
| Input and output hashing | 4.6 µs per execution | 1.1 |
| Signing | 165 µs per task | 0.7 |
| TLS and wake-ups, at both ends | About 200 µs per task | 0.9 |
| Pairings | About 63 ms per batch, over all replicas | 1.1 |
| Log | 13 ms per append, 3 per batch | 0.7 |
| Total | | 8.3 |

The measured cost is 2.1 times that. With 125 processes per core every task starts with cold caches,
so a node spends 0.65 ms per task and 41 µs per execution; with full batches, 57% of node time is in
the kernel.

The limit on the sustained rate is the 10 s between 800 nodes going silent and their suspension, when
an answer needs about 330 executions. No 5-minute run at [90,000 a minute](scheduling.md#toward-90000-a-minute)
has kept p99 within 1 s. During a bulk submission, interactive tasks wait
for the same cores as the bulk tasks.

### Other operations

Except for the empty disk, these were measured near commit `a2f9bec`.

Verifying one 4,000-node certificate takes a median of 17.5 ms with no key cached, 8.4 ms with cached
keys, and 147 ms through `venire verify`. A file with batches of 15 verifies at 1,400 answers a second
on one core. `python -m benchmarks.waits_verify RESULTS` measures these on the output of
`venire bench --output RESULTS`.

The rest ran on 3 cores of the same machine while it was busy, so wall times are upper bounds. Each
command follows `python -m benchmarks.`. The million answers were generated through the ledger, with
valid signatures, in batches of 20.

| Operation | Wall time | CPU time | Command |
| --- | --- | --- | --- |
| Verify a file with batches of 128 | 1,525 a second | 3,630 a second | `waits_verify RESULTS` |
| Look up one of a million answers, Zipf-distributed | p50 0.7 ms, p99 17 ms | 0.6 ms | `waits_history DIR`, then `waits history DIR` |
| `venire export` of those (378 MiB); an update | 9.2 s; 0.5 s | 13 s; 0.5 s | |
| `venire audit` of those, in 3 processes | 494 s | 554 s | |
| Restart a replica from its own disk | 1.3 to 1.8 s | Under 0.9 s | |
| Restart a replica from an empty disk | 15 to 20 s | 26 to 31 s | |
| One clause; one 64 KiB text | 144 ms; 147 ms | | `waits live CONTRACTS --nodes 100` |
| `venire review` of 11, 37 and 292 kB, less 0.1 to 0.3 s to start its extraction process | 1.0, 1.7 and 12 s | 0.7, 0.8 and 1.4 s | |
| `venire --help` | 0.17 s | 0.07 s | `waits startup` |

Recovery from an empty disk is linear in the history: about 15 minutes per day at 30,000 a minute, by
extrapolation. A recent backup shortens it.

## 0.4.0 against 0.3.0

Both releases ran `venire bench --nodes 4000 --rate 30000 --duration 30 --warm-up 5 --strategy withhold` alternately,
 on 32 cores of an AMD EPYC whose host took a varying share of them.

| Release | Stolen cores | Certified, % | p50, ms | p99, ms | CPU ms per answer |
| --- | --- | --- | --- | --- | --- |
| 0.3.0 | 2.3, 0.1, 3.2 | 100, 100, 100 | 235, 197, 390 | 2,950, 578, 816 | 47.8, 44.4, 45.3 |
| 0.4.0 | 0.1, 3.8, 0.3 | 100, 100, 100 | 208, 414, 209 | 633, 800, 627 | 44.9, 46.6, 45.6 |

With 6.5 cores stolen, a further run of 0.4.0 certified 91.4%, and the rest got 429.
