# The figures of release 0.3.0

They are the baseline of the later speed work, and were measured with the [manual's method](../docs/performance.md#method). Each is one run under `withhold` with default settings, unless stated otherwise.

## One machine

A virtual 32-core AMD EPYC with AVX-512 VNNI, whose host took at most 0.7 cores in the steady and step runs.

### Steady load

**No rate above 40,000 a minute has been shown to be sustained on one machine.** The two 5-minute runs
below start from idle with 10 and 5 s of warm-up, and their first 13 s have a p99 of up to 5.5 s.

| Offered per minute | Certified | p50, ms | p99, ms | Busy cores | CPU ms per answer | Of which gateways, signers and log | Egress per answer |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 30,000, for 30 s | All | 110 | 227 | 15 | 30 | 14.7 | 241 kB |
| 110,000, for 5 minutes | All | 307 | 3,993 | 25 | 13.1 | 4.7 | 236 kB |
| 120,000, for 5 minutes | All | 417 | 3,260 | 26 | 12.4 | 4.2 | 238 kB |
| 40,000, for 5 minutes on a machine with only AVX2 | All | 289 | 626 | 26 | 38 | 10.3 | |

The first run's mean stages were: queue 43 ms, execute 17, draw 13, check 24, verify 3 and settle 19. A
node used 9.4 MiB (PSS), and a certificate has about 4.4 kB of JSON. [Caches](../docs/caches.md) reduce the egress.

### A lone request

On an idle network (`--scenario idle`, 59 requests), p50 is 49 ms, which misses the target of 45 ms.
The mean stages are: execute 8 ms, draw 9, check 14, verify 2 and settle 12. The cluster starts in
about 30 s.

### A step from idle

`--scenario step --duration 15` offers 30,000 requests a minute with no warm-up, while 800 nodes are
already dishonest. Every request was certified. The target is a p99 of 1 s in each 5 s window, which the
bold figures miss.

| `--strategy` | p50, ms | p99, ms | p99 of the first 5 s, ms |
| --- | --- | --- | --- |
| `intermittent` | 128 | 330 | 361 |
| `withhold` | 131 | 339 | 373 |
| `forge-worker` | 138 | 342 | 391 |
| `answer-probes-only` | 128 | 568 | 634 |
| `delay` | 150 | 653 | 721 |
| `equivocate` | 160 | 682 | 768 |
| `mixed` | 151 | 736 | 804 |
| `withhold`, with `--polls 60000`, for 10 s | 191 | 940 | **1,024** |
| `mixed`, with `--varied` | 148 | 932 | **1,144** |
| `forge` | 161 | 1,147 | **1,524** |
| `bad-signature` | 160 | 2,815 | **3,150** |

### Node crashes

`--scenario crashes --duration 30` leaves 49% of the nodes absent, at 30,000 requests a minute. Every
request was certified. The p99 of a second was 2.7 to 3.1 s for 2 s, and then at most 0.7 s. The target
is a p99 under 1 s within 5 s.

### Bulk work

10,000 clauses arrive beside 6,000 interactive requests a minute. All rows miss the
targets of 8 s and an interactive p99 of 400 ms. **Submit bulk work through `/v1/bulk`.** As single
requests (`burst`), the clauses wait up to 5.7 s for their TLS connections, and the rest time out or get 429.

| `--scenario` | Clauses certified | Duration | Interactive requests |
| --- | --- | --- | --- |
| `bulk --duration 12` | All | 9.3 s | All certified, p99 976 ms |
| The same with `--other-tenant` | All | 9.5 s | All certified, p99 879 ms |
| `burst --duration 15 --other-tenant` | 7,587 | 13.1 s | All certified, p99 2.3 s |

### Overload

In `--scenario noisy-tenant --duration 10 --background-rate 450000`, a quiet tenant sends 6,000 requests
a minute, and another overloads the network for 10 s. All of the quiet tenant's requests were certified.
Its p99 was 885 ms during the overload, which misses the target of 400 ms, and it recovered 4 s after it.
Goodput was 49,470 a minute, under half of what the network serves to one tenant. The other requests got 429.

## Several machines

They were virtual, with 8 AMD EPYC cores each.

### Rate

These runs use `withhold` and default settings. The hosts took 4 to 7% of the cores, and `tcp_slow_start_after_idle` was 0. A rate is sustained if it holds for 5 minutes with 99.99%
certified and p99 at most 1 s. **Eight machines sustain 132,000 a minute, and 32 sustain 450,000**, which is
85% of four times that. No higher rate has run for 5 minutes on either, so both are lower bounds.

| Machines | Nodes | Span | Offered a minute | Timed | Certified | p50 ms | p99 ms | CPU ms per answer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 2,500 | 1 | **132,000** | 5 min | 100% | 306 | 646 | 11.5 |
| 32 | 10,000 | 1 | **450,000** | 5 min | 100% | 427 | 796 | 10.4 |
| 32 | 10,000 | 1 | 600,000 | 35 s, after the turn | 100% | 668 | 1,473 | 10.8 |
| 32 | 10,000 | 6 | 660,000 | 30 s | 100% | 431 | 1,535 | 7.7 |
| 32 | 10,000 | 6 | 1,000,000 | 30 s, after the turn | 100% | 557 | 1,300 | 6.4 |

Only the first row has batches that the two traffic classes share; the others and the failover have separate ones. The
[journal](scale-out.md#measured-commits) names the commits. Unless a row says otherwise, the dishonest nodes turn inside the timed window.

Of the 32 machines, 3 run a ledger gateway, 12 a [light gateway](../docs/gateway.md#light-gateways) and a load generator,
3 a log member and a signer, and 2 a signer. Those also run 180 to 250 nodes each, and the other 12 run 505
(120 to 200 and 640 at 600,000 a minute, with none beside a ledger gateway). Of the 8, three run a gateway, a log member,
a signer and a load generator, and the others the nodes and 2 signers. Except at 600,000, the machines that had
lost the most CPU time to their hosts in a first run have only nodes.

At 450,000 a minute half of all cores are idle, and the longest stage is the wait for a batch, at 142 ms. The next
limit is that each ledger gateway and each signer applies every request on one event loop, which then uses 0.4 to 0.6 cores.

### Failover

At 450,000 a minute on the 32 machines, the processes of a ledger gateway, a signer and the log's leader were
killed together, 20 s into a timed minute in which the dishonest nodes also turned. All 449,843 requests were
certified, with p50 462 ms and p99 1,176 ms.

### Site failures and upgrades

Seven machines ran 3 log members, 5 signers, 3 ledger and 3 light gateways, and 600 nodes, a fifth of them `mixed`
from the start. `venire chaos record` offered 3,000 new IDs a minute, and `venire chaos check` found **no violation** in any
history. Each event ran once, in this order. The figures omit requests with deliberately short deadlines.

| Event | Not certified | p99 | Slowest |
| --- | --- | --- | --- |
| Every process is upgraded from 0.2.0, and then the rules | 0 of 6,493 | 0.41 s | 0.69 s |
| A site with a log member, 2 signers, 2 gateways and a third of the nodes is cut off for 40 s | 0 of 2,363 | 0.45 s | 1.49 s |
| Three partitions of 6 to 7 s, one of them one-way, each isolate a log member, a ledger gateway and 1 or 2 signers | 0 of 2,195 | 0.71 s | 1.98 s |
| All servers and volunteers lose power and their unsynced writes within 4 s, and restart 7 s later | 47 of 2,351 | | |

After the power cut, all 2,926 acknowledged requests had an outcome. [Caches](../docs/caches.md#measurements) has the
figures for distant volunteers.
