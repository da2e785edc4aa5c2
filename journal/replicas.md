# How gateways and signers replicate the ledger

## Problem

Eight or more processes replay one log. A `Settle` costs about 6 ms of pairings (two checks of six
statements, 2.9 ms each), blst holds the GIL, and every request waits for two signed rounds. Any
replica may come back with an old or empty disk after the log has been trimmed.

The options below were compared on paper, from measured primitive costs, unless a figure is marked
as measured on a cluster.

## Who verifies

| Option | Cost | Outcome |
| --- | --- | --- |
| Every replica verifies every entry | 6 ms per batch and replica, and catch-up repeats every pairing | Rejected; [scale-out](scale-out.md) has the comparison |
| Gateways assume validity and roll back | Needs an undo log, and stored state that cannot be served | Rejected |
| The running hash covers the signers' verdict on each entry | Gateways need no pairing except the beacon's | **Chosen** |

A gateway takes verdicts only from three agreeing shares, because a corrupt signer can send a valid
share with false verdicts. Its store then holds only signed rounds, which also makes reads simple.

## Where shares travel

Through the log they would add one append (3.7 to 4.0 ms, 13 ms of CPU across the cluster) per signer
and round. They go over direct connections instead.

## Linearizable reads

Asking three signers for their latest round is cheaper than an append, but a wiped or corrupt signer
breaks the intersection argument. A `Sync` entry needs no such assumption. With a fixed 20 ms gap,
polling clients cut 50 to 80 rounds a second against 15 to 30 for real work (measured at 4,000 nodes),
so the gap now equals the previous barrier's duration. That change was not timed alone.

## Catch-up

A state snapshot cannot be checked against a header, which has no state root, and bindings and
answers make it as large as the history anyway. Replaying signed rounds from any peer needs no trust.
The price is time linear in the history: about 100 CPU seconds per million answers.

## Processes

Pairings run in forked children behind a socket, and node connections in relay children. At
30,000 requests a minute the three gateways measured 1.3 cores in their main loops, 1.1 in relays and
0.8 in verifiers, so one process per gateway would already be saturated.

## Holes closed

- A gateway could have submitted the root of a subtree as one commitment, and so drawn many committees
  for one unit of the budget. Commitments are hashed again to form their leaves.
- A `Join` is public, so its invite could have been copied. An invite is a key pair that signs the
  node's key.
- One gateway with a broken network could have suspended half of the pool. Two must report a node.
- A policy with mistyped share keys would have made every later round unsignable. The keys must
  interpolate to the beacon key.
- One gateway could have redirected every node for good. A node stores a new gateway list only when a
  majority of its known gateways agree.
