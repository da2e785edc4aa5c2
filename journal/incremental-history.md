# Backups, audits, exports and erasure that cost what is new

All figures are single runs on shared Ice Lake cores, with `benchmarks.maintenance` and `benchmarks.commands`. [Storage](../docs/storage.md#figures) has the commands.

| | 718f967: smaller | Ten times as large | Now: smaller | Ten times as large |
| --- | --- | --- | --- | --- |
| A second backup, of 1 and 10 million answers' payloads | 1.8 s | 13.7 s | 0.3 s | 0.3 s |
| A second audit, of 100,000 and a million answers | 41 s, as the first | Not run | 1.3 s | 1.0 s, after a first of 241 s |
| `admin erase` of 500 scattered requests among as many | 6.8 s | 15 to 18 s | 7.5 s | 7.7 s |

## Backups

RocksDB's checkpoint holds the GIL, and its hard links kept erased bytes for as long as the copying took. rocksdict has neither its backup engine nor a
way to suspend deletions. So the command copies the live files until few are new. The replica then purges, which ends with an atomic flush, and starts no other purge for up to 20 s.
The MANIFEST is then consistent without a WAL. A compaction can still delete a file first; the copy then fails to open, and the last step is repeated.

- A file is unchanged if its size and modification time are. A payload file changes in place, and the kernel's clock has ticks, so the store sets that time itself.
- Hard links share damage. At first each backup read only as many linked bytes as it had copied, in turn, so one could succeed and not restore. No
  metadata shows a decayed block, and deleting an older backup changes every ctime. So each now hashes all linked files, on four threads. For
  ten million answers on two cores, from the page cache, that takes the second backup from 0.3 to 1.5 s, against 10.8 s for the first. It writes only what is new,
  but its time grows with the history again.
- I then made a rotation the default again: the longest unread 256 MiB, four bytes more per copied byte, and everything after any damage. A second
  backup took 0.6 s at a million answers and at ten million, against 0.8 and 3.2 s with the full check. A second reader showed that it exits
  with 0 although the live store could have replaced a decayed file. Only reading a block shows its decay, so no design has both properties.
  Parity files would repair a few files per group, and no more. The rotation is now `--rotate-checks`, and **the default misses "costs what is new"** in its reads.
- rocksdict cannot verify one table file. `repair` on a directory of links does, without the GIL. It rejects ingested files, which name no family, so those are read by their key range.
- The first version listed all files for every 64 that it verified, and did not end within ten minutes on a year's files.
- A repair has a fixed cost of 40 ms. In groups of 16, small table files took 3.3 ms each, and in groups of 256, 0.8 ms. A group now has 256 files or 1 GiB.

What still grows is one link per file: 30 to 51 s at a year.

## Audits

The replay runs ahead of the jobs that verify signatures, and three stores and three checkers hold its state. One atomic write for all of them would have
meant rewriting each. Instead an audit runs in parts of a minute, each on a copy of the last part's directory, made of hard links. Resuming is then the normal path.

The state is not in the export, because that is untrusted. To give a whole audit's verdict, it must notice a changed old record. Hashing the export would take
about an hour at a year, so it hashes only the files whose inode, size or times have changed. A new release starts over, because it may check more.

## Exports

They were already incremental, but an interrupted one parsed every page again. The manifest now advances every 256 pages. `--for` fetches at most 256 epoch records per
distinct checkpoint: 196 kB of an export of 21 MB.

## The tenant index

| Option | Outcome |
| --- | --- |
| A row per tenant and `Accept` | With many tenants, that is a row per request. |
| Rows ordered by tenant | An erasure reads nothing else, but pruning needs a range deletion per tenant, and the rows of one tenant are linkable in a backup. |
| **Rows ordered by chunk of 16,384 payloads, under a keyed hash of chunk and tenant** | Chosen. It grows at its end and is pruned by one range. An erasure costs a lookup per chunk: by extrapolation, 96,000 for a year, or some seconds. |

Retention keeps its shared scan, because 2,500 tenants would need 2,500 lookups every 2 s. A sweep takes about a second of each kind of backlog and stores its cursors, so
retention goes on and a restart loses little. About 7 s of the command are the sweep's interval, the other archives' turns and the leases.

**A miss.** Right after an upgrade, the index is not built and the payloads are moving. With all eight replicas doing that on two cores, erasing a tenant took 58 s against 23 s.

## Disk forecast

Prometheus scrapes only gateways, and `venire status` needs the figure too, so each replica extrapolates by itself. It uses a day's growth, so that daily pruning cancels out, and leaves out catch-ups.

## etcd's memory

etcd 3.4 has no flag for its 5,000 retained entries. `GOGC` or `GOMEMLIMIT` would bound only the garbage, which is half. Empty entries displace the large ones, and the names of
the WAL's segments tell how many entries the last 512 MB hold.

| Writes of 256 KiB at 25 MiB/s; one run each | Cores and storage | Heap | The slowest append |
| --- | --- | --- | --- |
| 718f967 | 8 of its own, a shared disk | 3.8 GiB | 1.0 s |
| 50 empty entries at a time | The same | 1.2 GiB | 3.9 s, in the first padding |
| The same | Shared at a low priority, tmpfs | 1.2 GiB | 1.4 s, in the first padding |
| 8 at a time | The same | 1.9 GiB | 3.7 s, and 1.5 s before any padding |
| **16 at a time** | The same | 1.3 GiB | 0.1 s in the first padding, and 5.2 s at the end |

Other jobs disturbed these runs too much to give the padding's cost in latency.
A follower now needs a snapshot once it lags by about 550 MB. Writes below 85 kB on average never cause padding.

## Where an archive's bytes are

I wrote each table of a store of 100,000 answers, in batches of 20, into a table file of its own.

| Bytes | Entries | Index by key | Headers | Their signatures | Effects and commits |
| --- | --- | --- | --- | --- | --- |
| Per answer | 148 | 46 | 19 | 6.4 | 1.5 |
| Per second of an idle network, over 245 s | 1,507 | 0 | 299 | 149 | 10 |

Keys, commitments and signatures do not compress. So 40 bytes need both the deletion of pruned rounds and the key set in place of the index. That needs a checkpoint
at the pruned position, from which catch-ups, exports and audits start. See [pruning](pruning.md).
