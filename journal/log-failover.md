# One failover layer, and the cost of an append

## Problem

A client chose among the members' monitors, and each monitor chose among the etcd processes with
probes, rankings and timeouts of its own. A request waits for two appends in series.

Figures are from `python -m benchmarks.log --clients 8 --rate 150 --sizes 200 30000 --duration 6` on an
otherwise idle 32-core machine with etcd 3.4.16, alternately, with up to three runs side by side.
Cores are sums over three members.

## One layer

A monitor now uses only its own etcd, which forwards writes. It repeats a call when the leader's term
changes. The two layers are `log/etcd/router.py` at 747e526.

| | Two layers, 747e526 | One layer, 956b14e |
| --- | --- | --- |
| p50, ms | 5.3, 5.0, 5.3 | 5.5, 5.7, 5.2 |
| p99, ms | 16, 11, 11 | 12, 12, 12 |
| Cores of etcd | 0.91, 0.81, 0.84 | 0.87, 0.90, 0.83 |
| Cores of the monitors | 0.52, 0.49, 0.51 | 0.50, 0.50, 0.47 |
| Leader killed: slowest record, ms | 379, 298, 289 | 254, 273, 312 |
| Leader paused: slowest record, ms | 279, 448, 356 | 284, 285, 381 |

One layer was kept: it is about 130 lines shorter and fails over as fast, for about 0.3 ms per append.

Its first version was slower with a paused leader: 551, 475 and 447 ms against 335, 284 and 300 ms,
on a loaded machine. The leader's monitor kept sending heartbeats, so its clients left only after the
other members had advanced. A monitor is now silent while its etcd does not answer.

## Cost of an append

Each change alone, against the one-layer column:

| Change | Cores of etcd | p50, ms | Kept |
| --- | --- | --- | --- |
| `GOMAXPROCS=4` | 0.89, 0.86, 0.76 | 5.7, 5.7, 4.9 | |
| `GOMAXPROCS=2` | 0.77, 0.78, 0.70 | 5.8, 5.8, 5.0 | yes |
| `GOMAXPROCS=1` | 0.65, 0.64, 0.57 | 6.0, 6.2, 5.3 | No: it [collapses](log.md#the-etcd-client) at higher rates. |
| `GOGC=400` | 1.03, 0.89, 0.78 | 6.6, 6.0, 4.9 | |
| Heartbeat of 40 ms instead of 20 | 0.93, 0.85, 0.75 | 6.2, 5.8, 5.0 | |
| Database commit every 1 s instead of 0.1 | 0.93, 0.85, 0.76 | 6.3, 5.5, 4.9 | |

With 17 clients and 600 appends a second of up to 120 kB, `GOMAXPROCS=2` took etcd from 2.63, 2.76 and
2.55 cores to 2.34, 2.29 and 2.29, and p99 from 20, 22 and 18 ms to 23, 23 and 22.

Sending every client to the leader's monitor was expected to save the forwarding hop. It did not: p50
was 5.3, 4.9 and 5.7 ms against 5.2, 4.8 and 5.5, for 4 to 8% less CPU, and one process would have
had to encrypt every record for every replica.

An append still costs about 8 CPU ms over the three members. Four times the rate with 13 times the
bytes costs about three times the CPU, so the cost follows the number of writes, and a monitor's
profile is spread over the event loop, TLS and HTTP/2. What is left is fewer writes. The signers'
clock readings are 25 a second, and could share the gateways' writes; that was not tried.
