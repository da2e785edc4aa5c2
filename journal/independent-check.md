# Independent check of rules version 4

## Problem

Rules version 4 changed the ledger, the store and the formats. It was to become the default only after a check by someone who had not
written it. [`experiments/checker`](../experiments/checker/README.md) has the tools and the [list of promises](../experiments/checker/promises.md).

## Method

1. **Recorded histories.** Real processes with etcd run under load and random faults, and every call is checked against the promises. New
   since 0.4.0: lost, old and corrupt key sets, the crash of one child, two signers at once, `admin erase`, pruning, deletions that race a
   submission, a rolling upgrade, and *exact* usage at every gateway. The check found all 23 planted violations. It first missed two, and
   then one, because they were planted on requests that pruning had erased.
2. **The simulator,** with a gateway that appends repeated keys, keys with one prefix, unreadable payloads, and random erasures and voids.
3. **Reading** the verifier, the rules, the key set, checkpoints, pruning and the operator's commands, with a reproduction for each suspicion.

## Runs

Runs with 40 nodes had 8 cores, and those with 15 had 2. The checkpoint interval was shortened in a copy of the package.

| Commit | Nodes | Interval | Variant | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| 8de3c08d | 15 | 256 | Pruning | | | Bug 1; the run did not end |
| 79e80c74, with bug 1 patched | 15 | 128 | Pruning of payloads | 10,455 | 57 | Bug 2; 9 of the heuristic C26, on overloaded cores |
| The same | 40 | 512 | Pruning of payloads | 48,109 | 52 | None |
| The same | 40 | 512 | Upgrade from 0.4.0 | 34,516 | 51 | None |
| 512c4e89 | 40 | 512 | 4 light gateways, `postpone-waves` | 39,466 | 47 | None |
| Before the default changed | 15 | 128 | Upgrade from 0.4.0 | 7,109 | 41 | None |
| The same | 15 | 128 | Pruning | 7,651 | 35 | None |
| 047847c8 | 40 | 256 | Pruning | 55,793 | 46 | None, but no rounds were exported or audited |
| 535e5697 | 15 | 256 | Pruning, for 13 minutes | 64,689 | 313 | None |
| 5102d3ee | 40 | **4,096** | `acknowledge-only-waves` | 77,393 | 59 | None |
| 67c60a58 | 15 | 128 | Upgrade from 0.4.0 | 7,462 | 30 | None |
| 3a0052d1 | 15 | 128 | | 3,458 | 24 | None |

Three further runs were void through errors of the checker: its final reads got 429, it took a restored archive for a backfilling one, and it
started under version 3. The missing export was its error too: a page of an export must start directly after a checkpoint.

The run of 13 minutes had 28 starts from a checkpoint, 11 finished backfills and 8 skips of pruned rounds. Its peak anonymous RSS, by third:

| Process | MiB |
| --- | --- |
| Archive | 71, 81, 81 |
| Gateway; frontend | 59, 59, 58; 58, 63, 60 |
| Signer; its key set | 56, 58, 59; 32, 33, 35 |
| Log member; etcd | 40, 42, 42; 47, 47, 61 |

Faults restarted each process every few minutes, so this shows no slow leak.

The simulator ran 33 seeds, 6 of them at 39d7e56b. One showed bug 1, and one an error of the sweep. A backup, an export and 30 requests of 0.4.0 read the same, byte for
byte, before and after the change of rules.

## Bugs

All six are fixed.

| | Bug | Found by | The fix was checked by |
| --- | --- | --- | --- |
| 1 | A replica exited at every start if one small range of its catch-up held a change of the tenants and the next checkpoint. The range's signatures were in another write buffer. | The first run | Its reproduction |
| 2 | A gateway exited instead of restarting after a backfill. | A run on busy cores | Its author's test, and 13 later backfills |
| 3 | Retiring gateways **lost acknowledged answers**: a backfilling archive counted as a copy of the rounds that signers had dropped, and so did a single one. | Reading | Both reproductions |
| 4 | `policy upgrade` did not check the log members, and with old ones every signer exited. | Reading | Its reproduction |
| 5 | Pruning **lost the unpublished usage** of a gateway that returned with an empty disk. | Reading | Its author's test, and exact usage in the later runs |
| 6 | A retired gateway's unpublished usage stopped the deletion of rounds permanently. | Reading | Its author's test |

The project's own tests missed bug 1 because their interval of 80 rounds leaves only 16 in which the change can fall. Bugs 3 to 6 are all
where an operator's command meets a new mechanism, which random faults do not reach.

The fix of bug 5 has a cost. A prune stops at a crashed gateway's unpublished usage, or at a pending request, and 3 of 8 failed in the long run.

## Suspicions without a bug

| Suspicion | Result |
| --- | --- |
| A settled leaf names no request, so a path might prove an uncertified leaf at a certified index. | Trees are padded, and the path's length bounds the index. |
| Summed signatures, or their count, might make a commitment ambiguous. | The messages differ by segment, and the numbers of hashed fields by form. |
| A peer's offer without a key digest might pass the shorter hash. | The receiver discards it. |
| Many voids invalidate other tenants' waiting requests. | They get 503 at once, and a retry works. `docs/security.md` now says so. |

One remains untested. A gateway's admitted position can fall when it changes to a lagging source. A submission in the 50 ms before its frontends
lose their lease could then be erased by a void that had already returned.

## Not covered

- More than 40 nodes, the peak rate, separate machines, power cuts, clock faults, full disks, and a soak of an hour.
- Pruning of whole rounds, and upgrades, at the real checkpoint interval.
- Two signers that lie coherently. The simulator only withheld and altered their messages.
- That erased bytes leave the files, and the browser verifier.
- Over half of the reproductions of earlier bugs. 65 ran, most just before the default changed, and 62 passed: all 11 on safety, and 32 of 34 on storage,
  tenants and requests. The other three did not get through their set-up: one needs a browser, one the replaced rate record, and one a flush of
  RocksDB within 150 s on two busy cores. Some needed the new `DELETE` path or module names. Those on `scale` and `load` did not run, nor most on
  clients, nodes, operations and review.
