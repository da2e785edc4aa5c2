# The ledger's part of rules version 4

[The protocol](../docs/protocol.md#log-entries) has the format. This entry says why it differs from the first design, what each part
costs, and what remains. Times are from a shared Ice Lake unless stated otherwise.

## Problem

Every replica's loop hashed each request four times, looked its key up and stored it. A header committed to a round's changes and
not to the state, so an empty replica replayed the whole history. Erasure and usage depended on the order of arrival, and had
five known issues. All of that needs new rules, and one change of format should serve it.

## What it gains

`python -m benchmarks.ledger`, with the four variants sharing one core, three times. Loop µs per request, without the key set's own work:

| | Version 3 | Version 4 |
| --- | --- | --- |
| Signer, batches of 256 | 20.6, 19.0, 14.1 | 13.0, 13.0, 8.3 |
| Archive, batches of 256 | 17.7, 16.9, 12.0 | 13.8, 13.6, 9.6 |
| Signer, batches of 18 | 82, 89, 77 | 71, 79, 69 |
| Archive, batches of 18 | 77, 85, 73 | 73, 79, 70 |

An archive gains the single outcome leaf and the lookup, 3 to 4 µs. A signer also writes no row per key, which is another 2 to 4.
About 1.1 ms per batch remains whatever its size, and at a signer 3 µs per request for the payloads' item hashes.

A batch in another order than its `bind` has a run per request. A profile on 36 machines showed each run reading a row, which was 7 to 9% of
the loops. With `--shuffle`, reading it once per entry took a signer from 29.0 to 30.2 µs down to 25.4 to 27.4, and an archive from 30.2 to 32.2 down to 25.5 to 28.0.
That is still twice the ordered cost, so gateways keep the order of admission.

The whole network has not been compared on a quiet machine.

## The new entries extend the old ones

The first design had a `certify` that binds its own keys, and columns of bytes. I built neither. `Bind`, `Certify` and `EvictProven` are
subclasses of `Accept`, `Settle` and `Evict`, so takeover, the feed, reads, erasure and the fault tests' checks have one code path.

| Option | What it would save per replica | Why not |
| --- | --- | --- |
| A `certify` that binds | At most 0.1 ms per batch, which is a `Bind` of one request, and 64 of about 500 log bytes per request | Its payload mixes texts and outputs, which changes erasure, catch-up and reads. An invalid one needs a second entry. The key lookup could not simply precede the verdict. |
| Keys as one string of bytes | 0.04 to 0.06 µs per request and column | An archive needs each key as an object anyway. |
| Comparing a settlement's leaves as slices | Under 1%, in two paired runs | Built, and removed. |
| Item hashes in a verifier process | Up to 3 µs per request at signers | It sends each payload to that process, which costs more than it saves for small batches. It needs no new rule. |
| A `bind` of 1,024 requests | Three entries per largest batch | `Erase` would need wider bitmaps. Only a `certify` has 1,024. |

Whether a settlement has one leaf follows from its round's header, not from the entry's type. A verifier thus has one rule, also for
the round of the switch. A settlement that certifies nothing has no leaf, so it evicts nobody.

`Accept` and `Settle` stay valid for 30 s after an upgrade. Otherwise the gateways would have to repeat what they had in flight. An
`Accept` has no admitted positions, so the first void ends that period for it.

Two things surprised me. msgspec does not omit an array-like struct's trailing defaults, so new fields in `Counters` changed the headers
of version 1, which the stored fixture caught. And a repeated MessagePack key can hide a field of version 4 from us while an earlier
release rejects the record, so a `settle` in any other than its shortest encoding is decoded again with the earlier types.

## Signatures

A signer's CPU ms for one batch of six workers and six committees of 33, with the draw's signature. Medians of 60, on three cores:

| Check | CPU ms | [Exchanged aggregates](bugs/exchanged-aggregates-verify.md) |
| --- | --- | --- |
| Version 3: twelve signatures, checked as two sums | 8.4, 11.6, 12.0 | Accepted |
| Random weights on the aggregates, as first designed | 9.2, 12.8, 13.5 | Rejected |
| **The evidence holds only the two sums** | 7.6, 10.6, 11.0 | Impossible |

The gateway spends 0.5 to 0.7 ms on the sums, and a certificate loses 480 bytes. An error no longer names its segment. My first
measurement showed no gain, because blst checks the subgroup of the zero signature as slowly as any other's.

The workers are 40% of the rest, and I found no format that removes their pairings cheaply:

| Option | Estimated gain per batch, of about 55 ms | Why not |
| --- | --- | --- |
| Signers skip the workers' signatures | 22 ms | A hostile gateway could give an ID an only outcome that no client accepts. Archives would have to check before they serve. |
| One sum for workers and committees | 6 ms | It would not prove that the workers signed before the draw. |
| Ed25519 claims, under a key that the node's BLS key vouches for | 19 ms | It changes nodes, evictions and both verifiers, and adds 800 bytes to a certificate. |
| Three signers verify and attest, and the entry carries that | 22 ms | The pairings no longer overlap the log write, and a failed signer costs a timeout. |

So at a given rate, only fewer batches lower the operator's cost by much.

## Voids

A `bind` records for each request the last log position that its gateway knew at the admission. A `void`, or a change of the tenants,
names keys. The ledger erases a request whose key or tenant was voided after its admission, in the round that binds it.

The first design left such a request unbound, and had the sweep look for late writes. Binding and erasing it is simpler: the client gets 410
as it did from a tombstone, no outcome depends on a void, the key set needs no list of candidates, and the text never reaches a replica's disk.
Tenants appear as tags that are fresh in each entry, so a signer can link them only once the tenant is erased.

The horizon is the position of the last dropped void, so it needs no old header. A flood of deletions advances it. The `bind` of an older
admission is then invalid, and its clients retry; erasing those requests instead would let one tenant destroy another's IDs.

A `DELETE` answers only once every gateway has the void's round or no lease. Without that wait, a gateway whose rounds are late would erase a
request that was submitted after the response.

## Shared rounds

A log record says whether its write continues, and the logged entry keeps that, so the log hash covers it. Only etcd's members defer. Deriving
it from the position would need no field, but the SQLite log would have had to skip positions, and lose its check for a missing row. A signer stops at a record of an
older member, which lacks the field.

`python -m experiments.shared_rounds` counts the saved rounds of an exported log: 4 of 162 with one gateway at 12 batches a second.

## The settlement window

The first design added five signers' time stamps to each `certify`, for an estimated 2.3 CPU ms per batch and a path from every gateway to the
signers. Instead the entry names its draw's log position, which the ledger checks, and the log member bounds that position's age by its own
monotonic clock. It learns ages from one linearizable read a second. The log is already trusted for everything but crashes. An audit cannot
repeat this check, and a member that has just started invalidates the batches in flight.

[Making it the default](default-rules.md) deleted the tombstones, the fences and the usage witnesses.

## What remains

- Only bulk items use batches of 1,024: [their gain](node-cost.md#batches-of-1024).
- Members do not merge the writes of several gateways.
- An archive still writes a row per key on its loop, because its reads are synchronous.

## The key set and checkpoints

[The key set](key-set.md) and [checkpoints](checkpoints.md) have their own entries. The effects of each round also carry `tenants_hash`, so that a
gateway can check its tenants against any verified header.

## Tests

`tests/ledger/test_unique_outcomes.py` applies the same seeded traffic under version 3, version 4 and an upgrade, with a restart after every step, and
through replicas that install and replay at random. Each key's outcome, and each stored text and output, must equal those of a model without any index.
`python -m tests.simulation --rules-4` starts even seeds under version 4, and upgrades odd ones under load. Seeds 0 to 241 passed, from 42 on with the key set,
and so did the fault scenarios `random-faults`, `gateway-steps` and `outages` with real processes, once each on 40 to 60 nodes.
