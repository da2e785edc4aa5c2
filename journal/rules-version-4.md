# The ledger's part of rules version 4

This is a design. Only the key set was [prototyped and measured](key-set.md). The other costs are
estimates from the [present ledger's profile](ledger-loop.md).

## Problem

Every replica's loop still hashes each request four times, looks its key up and stores it. A header
commits to a round's changes and not to the state, so an empty replica replays the whole history.
Both need new rules, and one change of format should serve both.

`H` is `hash_fields`. Integers in columns are big-endian, and bitmaps little-endian, as today. `n` is an
entry's number of requests, from 1 to 1,024.

## Entries

| Tag | Fields, in order |
| --- | --- |
| `bind` | `gateway`, `model_id`, `keys` (32n bytes), `commitments` (32n), `deadlines` (8n), `admitted` (8n), `billing`, `payload_hash`, `items_hash` |
| `certify` | `gateway`, `evidence`, `randomness`, `stamps`, `keys`, `commitments`, `offered` (a bitmap of m leaves), `admitted` (8m), `billing`, `payload_hash`, `items_hash` |
| `void` | `gateway`, `keys` (32 to 8,192 bytes) |
| `evict_proven` | `public_key`, `execution`, `draw`, `signature`, `evidence`, `certified`, `outcome` (an `Inclusion`) |

They replace `accept`, `settle` and `evict`, which are invalid from version 4. `admitted` holds the log position
that the gateway had verified when it admitted each request. `billing` is the encrypted tenants and sizes.

The payload keeps its itemized format, so erasure keeps its code. That of a `certify` has n outputs and then the m
offered texts. `decode_record` checks only `payload_hash`, in one call. `items_hash` becomes a check in the verifier
process, and a wrong one makes the entry invalid. A column of item digests, which I first planned, would add 32
bytes per request and save nothing.

Before version 4, these records must count as `Malformed(SHA-256(record))`, as an older replica decodes them.
`restrict_entry` rebuilds the record from the entry alone, so it needs the payload as well. Only the canonical
encoding decodes.

The public log replaces the columns and `billing` by `H("requests", keys, commitments, deadlines or offered,
admitted, billing, items_hash)`.

### Validity

| Entry | Beyond today's conditions |
| --- | --- |
| `bind`, `certify` | The policy lists `gateway`. Each `admitted` lies between the horizon and the entry's position. `items_hash` matches. |
| `certify` | Each aggregate verifies alone, by [random weights](bugs/exchanged-aggregates-verify.md). `stamps` is valid. |
| `void` | The policy lists `gateway`, which has fewer than 65,536 unexpired voids. |
| `evict_proven` | `outcome` is signed by the beacon and proves the leaf of `evidence`, which contradicts `execution`. |

The *horizon* is the position of the newest checkpoint that is at least `2 * MAX_DEADLINE_MS` old. Voids before it expire.

An eviction carries its proof, so no rule reads an old `Settle`. The alternative, an age limit, would put the roots of
every recent settlement into each checkpoint: 5 MB for 10 minutes at 200 batches a second.

`stamps` closes the [settlement window](bugs/settlement-window-in-log-time.md). It is a threshold of signers' Ed25519
signatures of `H("stamp", network_id, evidence_hash, time_ms)`, each with a `time_ms` within the commit's window. A
signer returns one for each announcement. The archived prototype waits for later clock readings instead, and adds
155 ms to the median. The stamps' round trip overlaps the pairings, which already start at the announcement. They cost
about 2.3 CPU ms per batch over five signers, and every gateway then needs a path to the signers. An announcement
holds only the evidence and the randomness, so it stays below 32 KiB.

### Effect

1. The *candidates* are all requests of a `bind`, or the offered leaves of a `certify`, less each whose key has a void
   after its `admitted` position.
2. In index order, each candidate's key is inserted into the key set with this entry's position, if it is absent.
   Those are the *bound* requests.
3. The bound requests of a `bind` are pending.
4. A leaf of a `certify` is *certified* if it has just been bound, or if its key is pending with the same commitment
   and model. Of repeated leaves, only the first that qualifies is.

A `certify` has no deadlines. An invalid one binds nothing, and its gateway then appends a `bind`, which gives the
refusal if it comes to that. A gateway must not answer 429 once either entry may be in the log.

The loop needs no dictionary of pending keys. For keys that were present, the key set returns runs of equal binding
positions. The loop finds a run's first key in that open `bind`'s column, and compares the slices. It goes key by key
only if they differ. An open `bind` must still [drop its finished requests](ledger-loop.md#an-open-accept-as-columns).

## The outcome leaf

Each valid `certify` adds one leaf to `outcomes_root`, even if it certifies nothing:

    H("settled", evidence_hash, certified)

`certified` is the shortest bitmap of the certified leaves. A certificate gains that field. A verifier checks the bit at
`leaf_index`, and already proves the key and commitment at that index under root 0, which `evidence_hash` covers.
Refusals keep their leaves and their order.

The effects of a round list, for each valid `bind` and `certify`, its position and the bitmap of its bound requests.
Then come the outcome runs, with 16-bit indices, and the closed positions. A request that its `certify` bound has that
entry as its accept position.

## Rounds

A log record gains `ends_write`. With etcd that is a position divisible by 100, and SQLite needs a column. A logged
entry gains the extension field `is_deferred`, its negation, so the log hash covers it and an audit can repeat the cuts.
A requested round is cut only after an entry that is not deferred, or at 64 entries. Members may then merge the
appends of several gateways.

## The key set

| | |
| --- | --- |
| Record | The first 16 bytes of a key, and the position of its binding entry in 6 bytes |
| Shard | The key's first 12 bits. At a year of the peak, a shard is 85 MB. |
| A shard's order | By position, and then by key |
| Its chain | `h = SHA-256(h + block)` for each full block of 64 records, from 32 zero bytes |
| Its hash | `H("key-shard", record_count, h, the records after the last full block)` |
| `keys_hash` | `H("keys", the 4,096 shard hashes)` |

The prefix is the identity. A read that finds another full key in the binding entry answers 409.

The position restores the order, so a replica stores the index alone. One running hash over all keys in log order
would need a second copy of 16 bytes per key. A sender needs no snapshot either: it scans a shard in key order and
omits the positions after the checkpoint. The receiver sorts, hashes, and writes the table file from what it received.
A lying peer costs one shard.

| Worker's operation | |
| --- | --- |
| `prefetch(keys)` | Warms the blocks while the pairings run. It has no result. |
| `insert(position, keys, candidates)` | Steps 2 and 4's lookups, in log order. The rows go to an overlay in memory. |
| `commit(position)` | Writes the overlay through a position that is signed and synced, with that position and the changed chains, in one batch without a WAL. |
| `rewind(position)` | Drops the overlay after it, when the open round is discarded. |
| `digest(position)` | Returns its shards' hashes at a checkpoint. |

So the stored set is never ahead of the ledger, and holds no row of a round that a power loss undid. At a start, it
repeats the entries after its stored position, and each bitmap must equal the round's effects. A replica keeps its
rounds from that position on. Any error of the store, or a hash that differs from a checkpoint's, halts the replica,
which then fetches the set again.

Keys of earlier versions need no special case. From the upgrade of the software on, the workers replay every valid
`Accept` through `insert`, in the background. `Status` reports their position, and `policy upgrade` waits for it.

## Checkpoints

A round is a *checkpoint* if it is the first of version 4, or the first of a minute of log time. The header 64 rounds
later commits to its state, as it does to its signature:

    changes_hash = H("effects", effects, lagged_signature, state_hash)

`state_hash` is empty in every other header. The header's format does not change, so neither verifier does. The lag
lets the workers hash off the critical path. The state's sections are stored with the checkpoint's round, and a replica
keeps the last three checkpoints.

    state_hash = H("state", the checkpoint's header hash, the hash of each section, keys_hash)

| Section | Content, in the protocol's encoding and in key order |
| --- | --- |
| Control | `Counters`, the pending policy change, the clock readings and their times, the commit counts, and the time and position of each checkpoint since the horizon |
| Commits | Each open commit with its location, and its draw header's hash |
| Pending | For each open `bind`: its position, its log time, the hash of its public form, and its pending bitmap |
| Voids | Each unexpired key with its position and gateway |
| Records | Each shared record's key, version, gateway and the hash of its value, which is computed when it is written. The tenants' record holds their cutoffs. |
| Invites | The hash of each run of 256 invite indices, with their members, so that churn rehashes little |
| Departures | The count and the running hash of all writes to `spent_invites`, `key_invites`, `departures` and `evictions`, starting with their contents at the switch |

The policy's `pruned_round` becomes `pruned_position`, so no rule reads an old header.

An empty replica fetches the header that commits to a checkpoint, with its effects and lagged signature, and checks the beacon
signature. It then fetches the sections, and what they name by hash: the open `bind` entries with their payloads, the
records' values, the draw headers, the epoch records that those pin, and the shards. It needs the 64 signatures before the
checkpoint too, which verify by themselves. It replays from there, and signs or answers nothing earlier.

## Order of work

1. The workers, filled from today's `Accept` entries and compared with the `outcomes` table in the simulator, with a crash at every step. This needs no new rules.
2. The entries, the leaf and both verifiers. `experiments/ledger_oracle.py` becomes the oracle: the same traffic must give each key the same outcome under both versions.
3. Shared rounds, and then stamps.
4. Checkpoints, and last the dropping of rounds.
