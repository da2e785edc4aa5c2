# Protocol version 2: versioned rules, invites and a redacted log

## Problem

Version 1 had no upgrade path: headers signed storage rows and named no rule version. Its
`dishonest_count` followed the peak member count, so churn broke the safety condition. Its public log
listed request keys, which confirm guessed IDs. Times below are CPU times on a shared 32-core machine
at a load average near 100, so only their ratios mean much.

## Extending records

| Option | Result |
| --- | --- |
| A second set of types | Every caller branches on the version. Not built. |
| **Trailing fields, omitted at their defaults** | One type per record. A version 1 draw is a version 2 draw with nobody excluded and span 1, so nodes and batches in flight need no change at the switch. |

Two assumptions about msgspec were wrong, and the committed version 1 store caught both. A struct of
16 fields gets MessagePack's longer map prefix even when it omits two, so `reference_size` went into
the epoch record instead of the header. `omit_defaults` did not shorten an array-like row, so the
commits per gateway are a table instead of a counter.

One difference remains before the switch: a record with version 2 fields is malformed to a replica of
747e526 and invalid to a new one, so their headers would differ. Only a hostile gateway appends one.

## What a header covers

| Option | Cost of catching up |
| --- | --- |
| Storage rows, as in version 1 | A copy, but no row can ever change |
| Only the log hash | A full replay: a lookup, a leaf and a tree node per answer, about 24 µs at batch size 100 |
| **The round's effects** | 20 bytes per run of outcomes. A range verifies without state, and only entries other than requests are replayed. |

## Invite indices

| Option | Why not |
| --- | --- |
| The operator signs the index | Machines with copies of the operator's directory would choose the same ones, and lowering the size would remove the members at high indices. |
| The ledger assigns it at the first join | Dishonest holders could join first, while the honest invites do not count yet. |
| **The ledger assigns it at a logged `issue`, or else at the first join** | `venire admin` always logs. The fallback serves unused invites of version 1, and `venire cluster`, which must work while the network is down. |

The first version of that fallback counted each invite at its own join, which kept the second
option's hole. `venire cluster` now signs groups of five to nine invites, with its dishonest nodes
spread evenly, and any join indexes its whole group. Carrying a whole `issue` in each invite would not
fit a node's 1 KiB greeting. The upgrade command requires the number of invites issued.

An independent check found two more holes of this kind. Invites that expired unused freed their
indices, so a batch whose dishonest holders alone joined raised their share: 20 keys against a
`dishonest_count` of 16. They now keep their indices. And the switch dropped the invites of members
that had left, which carried the original fault over: 11 keys against 10. It now indexes them.

With 50 members, five leaves and five newcomers now give `dishonest_count` 11 instead of 10. An hour
of log time with 200 changes a minute on 100 invites, a tenth of the returns reissued, keeps it at 20
and keeps drawing. Reissuing blindly in `cluster add` would have repeated the original fault, so it
replaces nodes in kind.

A node returns by signing the use count with its BLS key. Signing with the invite key would have been
simpler, but identities of version 1 did not store its secret.

## Redaction

The log hash covers redacted entries, so one hash serves the public and auditors. Version 1 rounds
hashed the keys themselves. Serving those unredacted would keep the leak, so they are redacted too,
and a public audit reports how many it could not authenticate.

## Speed

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Roster hashed from cached chunks of 64 indices, 40,000 nodes | 20.7 ms | 5.5 ms | yes |
| Epoch record compared by those chunks | 2.4 ms | 0.7 ms | yes |
| Whole epoch change in the ledger against 747e526, `benchmarks.large_pools 40000` | 19.9 ms | 12.0 ms | |
| `struct.pack` for integers and lengths, per header hash | 6.3 µs | 6.2 µs | no |
| A cache of record encodings, per request at batch size 10 | 53 to 57 µs | 55 to 64 µs | no |
| Whole ledger against 747e526, per request at batch size 100, `benchmarks.ledger` | 22 to 25 µs | 22 to 28 µs | |

The ledger's profile is flat, and its cost per answer did not fall.

## Audit

`benchmarks.audit --answers 50000`, on 4,000 nodes at batch size 25, three alternating runs: 747e526
took 26.5 to 29.0 s in 3 processes. With committees resolved in the worker processes, 32 of them took
15.8 to 17.0 s, on a machine that had few cores free. The replaying process used 5.4 to 5.8 CPU s, which bounds
the gain on an idle machine: 747e526 used 41 CPU s, or at best 14 s in 3 processes. Moving the hash and
outcome checks out of the replaying process left 5.2 s. What remains is the production ledger (half) and
its writes (a fifth). The aim of five times was missed.
