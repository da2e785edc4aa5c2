# Does etcd carry the payloads at the ceiling?

## Problem

Three million answers a minute are 200 batches of 256 a second, or 25 MB/s through the log. The most that had been
measured was 6 MiB/s. If etcd could not carry it, the payloads would have to leave the log, and with them its guarantee of durability.

## Measurement

`python -m benchmarks.log --clients 8 --sizes 62720 62720 --rate R` appends `Accept` entries of 256 requests, open loop, through
our servers with TLS and fsync. Each of the eight clients also receives every record. Three members of Debian's etcd 3.4.23 shared
the one disk of an otherwise idle 32-core EPYC virtual machine. Latency is from the scheduled send to each subscriber. Cores
are sums over the members.

| MB/s | Seconds | p50, ms | p99, ms | Cores of etcd | Cores of the servers | A member's heap, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 25, trimmed every 15 s | 45 | 12.2, 9.3, 8.1 | 83, 39, 28 | 2.28, 1.72, 1.67 | 1.56, 1.50, 1.46 | 794 to 854 |
| 25, while servers decoded whole records | 7 | 10.1, 11.0, 11.0 | 29, 39, 34 | 1.87, 1.90, 1.91 | 1.72, 1.75, 1.72 | 334 to 362 |
| 50 | 7 | 35 | 96 | 2.51 | 2.35 | 619 to 670 |
| 75 | 7 | 4,580 | 39% of the samples failed | 2.19 | 2.33 | Up to 1,589 |
| 100 | 7 | Infinite | 55% failed | 2.16 | 2.51 | Up to 1,205 |

At 25 MB/s no append failed and no leader changed. A member's RSS was 1.5 GiB with its mapped database, and its disk 1.3 to 1.4 GiB.

One more run at 25 MB/s had 8 Ice Lake cores, and a disk that other jobs shared, at a load average of 110. It **failed**: p50 was 164 ms,
22% of the samples were lost appends, and the heap reached 2.0 GiB. I did not separate the disk from the cores there.

## Verdict

**The payloads stay in the log.** It carries the goal with about twice the headroom, given a disk of its own.

- **What limits it** is probably our server, which is one Python process per member. It took 0.5 cores at 25 MB/s and a mean of 0.8 at 50,
  while etcd used 0.8 of the two cores that it may use. I did not profile it there. It encrypts every record once per subscriber.
- **Overload collapses it.** At 75 MB/s the clients time out and repeat their writes. The benchmark has no signers, so the
  gateways' quota, which follows the signers' progress, did not hold them back.
- **Memory** follows the size of a write, and not the rate. etcd keeps 5,000 to 6,000 entries for slow followers, and Go's collector
  about doubles that. Writes of the maximum 1 MiB could therefore take 10 to 12 GiB. That is computed, and nothing bounds it lower yet.
- **The quota** admits 128 ms of estimated work per gateway and member until the signers report, which they do every 50 ms. A full batch counts
  21 ms, so one gateway gets roughly 100 a second. That is computed too.
- **With two signers down** the log is not trimmed for 5 minutes. At 25 MB/s, three gateways' shares are full after less than 3.

Reading only a record's type and gateway saved the servers 13% at this size, in runs of different lengths. With batches of 18 the
gain was [within the noise](ledger-loop.md).
