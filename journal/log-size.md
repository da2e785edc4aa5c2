# The log's disk use

## Problem

A 21-minute soak measured an etcd member's disk at 126, 126 and 188 MiB by thirds, which the growth
check rejected.

From the source of etcd 3.4.16 (`wal/wal.go`, `wal/file_pipeline.go`, `pkg/fileutil/purge.go`,
`etcdserver/server.go`):

- The active WAL segment and a spare are preallocated at 64 MB each. No flag changes that size.
- A full segment stays locked until a snapshot passes it, which we take every 1,000 entries.
- Every 30 s, unlocked segments beyond `max-wals` are deleted. The active one counts toward that
  limit, so our `max-wals=2` kept one unneeded segment forever.

The synthetic writer showed a second defect. The database file keeps its largest size, so one outage
of trimming enlarged the disk, the mapped memory and every later snapshot transfer for good.

## Changes

`python -m benchmarks.log_disk --trim-outage 100 220` appends 1.5 MiB/s for 300 s. Each column is
one run, at a load average of up to 140.

| MiB | Before | `max-wals=1`, and defragmentation by the monitor |
| --- | --- | --- |
| WAL, over 7 segments | 183 to 244 | 122 to 183 |
| Database in the steady state | 39 | 39 |
| Database 80 s after the outage | 226 | 39 |
| RSS at that time | 505 | 329 |
| Slowest append in the 5 s after the outage | 57 ms | 811 ms |

Defragmentation blocks a member while it copies the used pages. It therefore runs only when at most
64 MiB are used and three quarters of the file are free, which regular trimming never causes.

At 6 MiB/s for 240 s (1.4 GiB), the database stayed at 169 to 170 MiB and the WAL cycled between 122
and 366 MiB. RSS leveled off at 1.0 to 1.1 GiB: etcd keeps 5,000 entries in memory for slow
followers, here of 61 KiB each, and 3.4 has no flag for that.

## The check

No setting removes the sawtooth: each new segment adds 64 MB until the next snapshot and purge. At
the soak's rate that happened once, after more than 14 minutes. Comparing peaks then fails a healthy
member whose segment fills in the last third, and passes one that fills it earlier and never deletes it.

The 15% rule now covers every file except full segments. A full segment is a violation if it exists
for over 120 s at any time of the run, which rejects the earlier `max-wals=2`, or if the peak number
of them rises by more than one.

That second version missed a segment that fills in the last 120 s and is never deleted, which the
first reported. The final version waits for that deletion. It also compares the disk with the first
third, because 122 MiB of preallocated WAL hide slow growth, and counts snapshot files.

The faults below ran on real etcd at 0.21 MiB/s, one run each. The leaks were added to the samples
of the healthy run.

| Member | Peak MiB by thirds | First version | Second | Final |
| --- | --- | --- | --- | --- |
| Healthy, 420 s | 128, 189, 189 | passes | passes | passes |
| The same run, first 330 s | 128, 128, 189 | **fails** | passes | passes |
| No trimming | 180, 299, 305 | **passes** | fails | fails |
| `max-wals=0` | 128, 189, 189 | **passes** | fails | fails |
| No snapshots | 128, 189, 189 | **passes** | fails | fails |
| `max-snapshots=0` | 128, 189, 189 | **passes** | **passes** | fails |
| Leak of 90 MiB in 270 s | 156, 186, 216 | fails | fails | fails |
| Leak of 35 MiB | 139, 151, 162 | **passes** | **passes** | fails |
| Leak of 20 MiB | 134, 141, 148 | **passes** | **passes** | **passes** |
