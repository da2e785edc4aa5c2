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

One was real, and [is fixed](bugs/lagging-source-lowers-admitted-position.md): a gateway's admitted position could fall when it changed to a lagging source. A submission in the 50 ms before its frontends
lose their lease could then be erased by a void that had already returned.

Of the reproductions of earlier bugs, 65 ran then, and 62 passed. The other three did not get through their set-up.

## At the limits

The second check added a plain load, a file job that is killed twice, and [separate machines](../experiments/checker/README.md#on-separate-machines).
It found all 26 planted violations. Each row is one run, with Zen 5 cores unless it is on separate machines.

| Commit | Nodes; cores | Variant | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| 70fd7a00 | 15; 2 | **Soak of 63 minutes,** interval 4,096, pruning after 30 minutes | 316,747 | 1,500 | Findings 1, 2, 3 and 4 |
| 70fd7a00 | **4,000**; 16 | 20,500 plain requests a minute beside the mixed load, for 90 s | 79,881 | 38 | Finding 1; finding 5 violates no promise |
| e1619ea2 | 200; 8 | Upgrade from 0.4.0 | 49,024 | 46 | None |
| fcccc90b | 200; 8 | File job of 100,000, 4 light gateways, `feign-queue` | 29,017 | 47 | None |
| 5810a024 | 60; 8 | Pruning and overloads | 79,625 | 59 | None |
| 21696333 | **4,002; 34 machines** | 219,000 plain requests a minute, and a file job | 1,800,078 | See below | **Inconclusive** on usage and on some final reads; otherwise none |

The simulator ran at least 97 seeds on the commits between those, and 10 on the last, without a violation. Two of them were instrumented, and had signers on standby in a third of the samples.

| | Finding | Result |
| --- | --- | --- |
| 1 | A frontend logged a traceback at its exit. uvloop closes a transport without `connection_lost` if its setup is cancelled. | Fixed. |
| 2 | A log member logged uvloop's `Fatal error on SSL protocol` once. The probable cause is the same, in a TLS connect that timed out. | Open, without a test. It retries. |
| 3 | 40 requests outlived a `prune` by up to 7 s of age. Three signers were down, and the command counts from the latest round. | The check was wrong, and now does so too. |
| 4 | The heuristic C26 reported 1,382 refusals, of which 1,363 were in bulk calls of 600 on two saturated cores. | Probably the documented yielding. No run with idle cores shows it. |
| 5 | A gateway became ready just as a seventh of the nodes died, and certified nothing for 10 s. Its first batch took 7.7 s and was its whole window. | Open, without a test. The simulator does not reproduce it. |
| 6 | On separate machines, a gateway with an empty disk exited at the end of its backfill. | Fixed by 51f24f91. |

### Separate machines

The last row had 24 gateways and 12 recorders. Its faults were three power cuts, a site that was cut off for 25 s, a power cut of every ledger disk at once, and an empty disk
under an archive and a signer. No process exited by itself, and 88 to 92% of each recorder's plain load was certified. No answer was wrong, unverifiable or different at two gateways.

The check itself was at fault there. It gave up a final read after 20 tries, while its recorders exceeded the archives' rate of lookups and the empty archive was still starting.
So 34 to 95 IDs in each of the four records that were examined had no definite read. In 8 records, one tenant's usage exceeded the IDs known to be bound, by 1 in seven and by 5 in one.
Each examined record has 19 to 50 unread IDs whose submission may have bound them, which would explain that, but does not prove it. Final reads now repeat for 120 s.

A second run, at 91a24a3, had the repeated reads and the same faults. All eight recorders had **no violation, and exact usage;** four of them made 702,052 calls. Of their plain load, three got 86 to 92% certified, and **five only 20 to 28%.**
One of those five was examined. From the partition on, its calls timed out in the client, after up to 46 s, with thousands of reset connections, while the other three were served by the same gateways. At 480 calls a second per process, the
recorders probably never left their own storm of handshakes. That is not proven, and it means that the network carried under half of the offered 195,000 a minute.

An earlier run was not checked. Its recorders took 5 minutes to create their tenants one at a time, and could not read past a dead gateway, which was finding 6.
One recorder also stalled while it reconnected, and reported 55 s of unreadiness where another saw 33 s for a partition of 30 s.

### Memory

The soak's faults only paused and partitioned one process of each role, so a slow leak could show in it. Peak anonymous RSS in MiB:

| Minute | 5 | 15 | 25 | 35 | 45 | 55 | 63 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Archive | 86 | 107 | 119 | 130 | 138 | 146 | 149 |
| Gateway | 59 | 62 | 67 | 71 | 71 | 72 | 73 |
| Signer | 60 | 78 | 88 | 93 | 95 | 94 | 96 |
| Log member; etcd | 37; 58 | 40; 62 | 45; 69 | 49; 70 | 50; 75 | 50; 73 | 52; 72 |

Frontends, relays and verifiers stayed within 6 MiB, and key sets between 30 and 45. **The archive was not flat,** and the final reads took it to 181 MiB. It has 64 MiB
for answers, 24 for blocks and 12 to 20 per write buffer, which that load fills slowly. With each of those cut to 2 MiB and no faults, its peaks per 3 minutes were
65, 69, 73, 77, 80, 83, 86, 86, 87 and 87. In the simulator, every container of an archive that grew over 8,000 rounds has a bound in the code. So the growth is probably those caches,
but no run was long enough to fill them at their real sizes.

### Fuzzers

Counting the types that the simulated links' fuzzers mutated showed that none had reached `Calls`, `Results`, `TenantsProof`, `FetchEpochs`, `Unavailable` or `SubscribeFailures`.
A mutant of bytes also seldom decodes. `tests/fuzz/test_generated_messages.py` therefore builds valid messages from each link's union type, so it covers a new type without a change.
Its first version sent one message per frame, and a node was disconnected before it had sent each type twice. It now sends all types in a random order.
Ten seeds found no bug. The tokenizers, log entries and shared records already had their tests.

## Not covered

- 80% of the sustained rate on one machine, the emulated pool, and an upgrade or a file job of millions on 4,000 nodes.
- A soak of the final code, clock faults, full disks, and upgrades at the real checkpoint interval.
- Two signers that lie coherently. The simulator only withheld and altered their messages.
- That erased bytes leave the files, and the browser verifier.
- The messages between a gateway and its own child processes, which are trusted.
