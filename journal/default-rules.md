# Making rules version 4 the default

## Problem

Version 4 was optional, so the product carried two mechanisms for erasure and two for usage, and most tests ran only the older ones.
A network of 0.4.0 still has to upgrade one process at a time, under version 3, and then switch.

## What the switch showed

With the default at 4, 55 tests failed, not counting those of the deleted mechanisms.

| Cause | Tests | Action |
| --- | --- | --- |
| The test built an `accept`, an `evict` or a pruning policy by hand, which version 4 rejects | Most | `tests/support/entries.py` builds the entry of the header's version. |
| The test's request keys shared their first 16 bytes, and so were one key | 6 | They are hashes now. |
| A starting gateway dials each archive for its polls, its feed and its failure reports. Before its first message, each connection replaced the others. | 1 | A bug. A catch-up behind slow peers took 4.3 to 6.3 s in five of eight seeds, and now 2.25 to 2.35 s in all. |
| A bound of 158 admissions held at one phase of the clock. Version 3 gives 157 at five of nine phases. | 1 | The bound is 157. |

My first two fixes for the catch-up changed which peer gets an overdue range. Neither helped, because the late peer still took the last range.

Passing tests hid more. The ledger's tests of settlements and evictions ran only under versions 1 and 2. Under version 4 their batch certified
nothing, so every "is no proof" test would have passed with any proof. They now bind it first.

## What is deleted

| Mechanism | Under version 3 until the switch |
| --- | --- |
| Tombstones and the query for unbound keys | The `DELETE` of an unbound ID gets 503. An upgraded gateway reports that it answers no query, so one of 0.4.0 assumes that it holds the key, and binds a tombstone. |
| The gateway's fence and the log's | `admin erase` refuses. An upgraded gateway reports no progress that the command of 0.4.0 can read, so that fails once all are upgraded. |
| Usage witnesses | See below. |
| Starting the key set on demand | It always runs. `policy upgrade` polls the status, and signs only once every set is filled, so an interruption leaves nothing behind. |

The expiry of a write stays: a gateway of 0.4.0 needs it for its 404. So do the writers of `accept` and `settle`, and the 429 for a call that was
authenticated before its tenant's erasure, which no void covers if the frontend is slow.

## Usage without witnesses

An `accept` has its billing data in its payload. If the batch is erased while its gateway is down, that gateway's catch-up cannot count it, and its
next record covers the position all the same.

| Option | Why not |
| --- | --- |
| Accept the loss until the switch | A billed request would be lost. |
| Keep the preamble of an erased batch | It would keep the tenants of all old data, which 0.4.0 promised to erase. |
| The gateway lists the positions that it could not count, and others publish them | It is the witnesses again, and 0.4.0 would not take part. |
| **An archive erases an `accept` only once its usage is published** | It delays an erasure by up to 10 s, or while that gateway is down, and only for requests from before the switch. |

One case remains, for the minutes in which ledger gateways of both releases run: an upgraded gateway crashes, and one of 0.4.0 erases a whole batch that it has not counted.

A report during a long scan now gets 503. Scanning backward from the end would not help, because a gateway that is down can have unpublished entries anywhere.

## Usage and pruning

An independent check found two bugs once pruning deleted whole rounds. A gateway that crashed with unpublished usage, and returned with an empty disk
after a prune, billed 4 of 9 requests at every archive. And the rows of a retired gateway stopped the deletion for good.

An archive now refuses a prune that covers unpublished usage, and publishes what a retired gateway has left. Each such record includes the previous one, and only the
one with the highest position counts, so concurrent writers count nothing twice. Publishing for a gateway that is merely silent would need no operator, but
one hostile gateway could then hide the counts of all others.

## What `policy upgrade` and `admin erase` wait for

The upgrade checked no log member, although the signers stop at the first record of an old one. A member's heartbeat now has its rules version.

`admin erase` waited until every tenant's erasure was complete. A sweep now reports the latest cutoff that it has not reached, which names no tenant,
so the command waits only for its own erasure and for later ones.

## Old nodes

A node of 0.4.0 serves the old gateways until most ledger gateways are upgraded. It then exits with the reason, and stays a member. The test of the
rolling upgrade keeps five of 40 nodes on 0.4.0 until after the switch. No request failed, nobody was evicted, and every gateway billed exactly the ledger's outcomes less the tombstones.

## A test whose workload had changed

`test_gateways_measure_the_round_trip_without_queueing` gives the reads of the log a cycle of five delays. Since the archive has its own lease, five
readers took turns, so each always got the same delay, and one never saw the shortest. The estimate was right. The cycle now applies to the three gateways alone, as before.

## What remains

- A `DELETE` of an unbound ID always appends a void, and takes 5 s while a gateway is down.
- An abandoned batch passes its signatures to a repetition with the same requests. If the requests are regrouped, its forgers are evicted only after another draw ([bug](bugs/quarantine-prevents-eviction.md)).
