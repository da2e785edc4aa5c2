# Trims, shares and erasure in the log

## Problem

At 747e526, on both back ends, one gateway's certificate could trim records that nobody had read, and
fill the quota so that another gateway's append failed. A trimmed record was still in
`log.sqlite-wal`, and in etcd's WAL and `db`. With two signers down, nothing was trimmed at all.

## Who may trim

A member has no ledger, and its released configuration names no genesis file. Rejected on paper:

- **A signed header with each trim** proves that a round exists, not that its signature is on disk.
- **Every replica reports its position,** and the member applies the rule. It then needs the policy.
  Learning the signer set from those that connect trusts whoever connects first.

**Chosen:** each signer applies the old rule to its peers' statuses and votes. A member takes the
third highest vote, so it needs only the number of signers, and the message format is unchanged. The
price is that an upgraded member trims nothing until three signers are upgraded too. Honoring
gateways meanwhile would have kept the fault as a mode.

## A gateway's share

A rate limit high enough for an honest gateway's bursts of joins lets a hostile one keep every
signer's verifiers busy, because an invalid join costs a pairing too. The limit is therefore a window
of records that the signers have not read, which adapts to what they cost. Signers report their
position in reply to heartbeats. Space has a second window, which trims release.

The first window counted 128 records and admitted a whole write of 100 beyond that. It passed its
tests and failed on a real cluster: each `Sync` makes every signer sign a round, and a gateway can use
all three members. The window now counts estimated milliseconds and admits only a write that fits.
Rejecting a costlier write would stall a 747e526 gateway, which repeats a write forever, so such a
write is followed by a pause instead.

One gateway's certificate flooded all three etcd members for 8 s, while 20 requests went to another
gateway of a 10-node cluster. One run each, on an overloaded machine:

| Certified, and median latency | Load average | No flood | `Sync` entries | 1 MiB records |
| --- | --- | --- | --- | --- |
| 747e526 | 114 to 149 | 20, 1.06 s | 0 | 0 |
| Window of records | 184 to 202 | 20, 1.12 s | 3 | 20, 5.6 s |
| Window of cost | 52 | 20, 0.31 s | 20, 1.8 s | 20, 0.8 s |

## Erasure

The log cannot know which records are erased, so all trimmed ones go. `secure_delete` would double
SQLite's writes and miss pages that an older release freed; a periodic `VACUUM` does neither.

etcd has no call that ends a WAL segment. Clock readings would fill one in hours, but the promise
would then depend on their rate, so the member pads the WAL with transactions whose only write is in
a branch that never runs. The test takes 32 s, nearly all of it etcd's purge interval.

## Defragmentation before 3.4.38

Upstream's fix (f7affef6cb) shows the race: `applySnapshot` renames the leader's file to `db`, and a
concurrent defragmentation renames its copy of the old database over it. The running process has the
right file open, and the next start fails in `recoverSnapshotBackend`. It was not reproduced.

- **Never defragment** leaves erased bytes in free pages.
- **Fence the member while it defragments** turns a power cut at that time into a lost disk, on all
  members at once after a delayed trim.
- **Chosen:** start only on a current member, and repeat if the log advanced by the 5,000 entries
  that a snapshot needs. The second run writes the open database back to its path.

## A dead learner

etcd admits one learner, so one that died while rejoining blocked the next member for good. Probing
the learner misses one that answers and cannot catch up, so the rule is a timeout that doubles.

The first fix passed the reproduction in 0.9 s for a wrong reason: the script kills the launcher at
its first child, which had become `etcd --version`, before any learner existed. With the version check
moved behind the registration, the script meets the dead learner again, and recovery took 22 s at a
load average of 300.
