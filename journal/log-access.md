# Rights in the log, and revocation

Two of five signers may be corrupt, yet one could stall the network. Its certificate had full rights
in etcd, and it could append accepts, commits, absence reports and bans. A retired or stolen
certificate kept those rights until it expired.

## Options

**etcd's role-based access control** was the first guess. The source of 3.4.16 (`apply_auth.go`,
`v3_server.go`, `v3rpc/maintenance.go`) rules it out, so its cost was not measured:

| Call | Authorization |
| --- | --- |
| `Compact`, `LeaseGrant`, `Alarm`, `MoveLeader` | None |
| A transaction inside a transaction | `checkTxnReqsPermission` has no case for it. |
| `DeleteRange` | The write permission that an append needs |

Others that were rejected on paper:

- **Signed gateway entries** give public proof of authorship, but cost a signature per entry on the
  gateway's loop, and stop neither flooding nor compaction.
- **Signers read the log through gateways.** A gateway could then fork the log, which breaks P2.
- **A server for signers only.** etcd checks a CRL only at the handshake, so a retired gateway would
  keep its open connections.

**Chosen:** etcd admits only log members. Each member's monitor serves the embedded log's protocol
to all replicas, so both back ends share one client, one server and one set of rules. Write IDs pass
through to etcd, so a call may be repeated at another member. Trimming moved to the gateways.

## Cost

Three pairs of runs each, 3a2f339 against 1567e62, on a shared machine with a load average above
40. The log rows are from `python -m benchmarks.log`, run alternately. The request rows are from
`venire bench --nodes 100`, run side by side on 9 cores each, for 12 or 16 s.

| | Replicas use etcd | Through the server |
| --- | --- | --- |
| 8 clients, 60 appends/s: p50, ms | 5.3, 5.0, 5.6 | 5.9, 6.2, 7.3 |
| 25 clients, 200 appends/s, 5 MB/s: p50, ms | 6.8, 8.1, 7.9 | 7.9, 8.3, 9.4 |
| ... p99, ms | 43, 46, 43 | 38, 40, 54 |
| ... cores per client | 0.15 to 0.16 | 0.08 to 0.09 |
| ... cores of etcd's leader | 2.4 to 2.6 | 1.3 to 1.4 |
| ... cores per monitor | idle | 0.4 to 0.6 |
| Idle request: p50, ms | 69, 74, 74 | 69, 72, 74 |
| Failover at 6,000/min: p99, ms | 522, 520, 617 | 646, 778, 593 |
| ... cores of the gateways' loops together | 0.77 to 0.79 | 0.63 to 0.64 |

The failover p99 is worse in two pairs of three, and the cause was not found. The log alone does not
show it: in five pairs, a killed leader delayed a record by at most 297 to 425 ms before and 241 to
436 ms after.

Two signers that each subscribed from position 0 about three times a second raised an append's p50
from 9 to 11 ms, its maximum from 23 to 472 ms, and the monitor from 0.10 to 0.27 cores (one run, in
which one process was all three clients).

## Failover between servers

The first client left a member as soon as it lagged, and returned as soon as it had caught up. At a
load average of 365, eight clients changed members 870 to 1,200 times per fault scenario, and each
change repeated calls and a subscription. `lost-disks`, `single-failure` and `partitions` all failed
their service checks there. The old code was not run at that load.

A member is now avoided for 10 s after a fault, and each failover doubles a grace time before the
next. On reserved cores the three scenarios then had 33 to 91 selections, starts included, and no
violation. That run changed both the code and the load. With scripted heartbeats, the grace time
alone cuts 26 selections to at most 5.

## Revocation

- **In the policy:** log members have no ledger, and a replica with an empty disk would forget it.
- **One cumulative CRL** in each new certificate's file: installing B's certificate would revoke the
  old one of A, whose replacement was issued but is not installed yet.
- **Chosen:** one CRL per certificate, merged by union. Order does not matter, so rotation needs no
  extra step.

In two runs, all ten other servers had stored a revocation 0.3 and 0.5 s after the command returned.

## The systemd units

The blocks of `docs/operations.md` for deployment, upgrade, backup, restore, rotation and revocation
ran under systemd 252 in six containers, with etcd 3.4.23, and so did the volunteer's unit. Killed
processes restarted, and a wiped log member rejoined. A reboot and the download of etcd were not run.

One thing broke: systemd sends SIGTERM to every process of a unit, so the relays exited first and
the gateway failed without draining. `KillMode=mixed` would fix that, but would kill a log member's
monitor before its last advance of the rollback counter. Children now ignore SIGTERM instead.
