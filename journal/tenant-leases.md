# Tenants in the log, and leases

## Problem

In 0.2.0 each gateway published its tenants file, and readers merged them. One gateway could plant a
key, revoke another and set an erasure time in the far future, and all three outlasted its retirement.
A revocation did nothing until a file was copied. A gateway that was behind served erased answers for
59 s and accepted revoked keys, and its status made `prune` delete nothing.

## Where the tenants live

These were compared on paper.

| Option | Verdict |
| --- | --- |
| A field of the policy | Light gateways would verify it with no new code. But 0.2.0 must decode every policy during an upgrade, every verifier would hash the tenants, and a change would wait for an epoch. |
| The operator's signature inside a `PutRecord` | Needs no new rules, but any gateway can overwrite the record with an older signed value. |
| One signed entry per tenant | No size limit. But the import is not atomic, and a list cannot be proven complete. |
| **One signed entry with all tenants** | Chosen. It has the size limit of the old file, and one copy in the log instead of one per gateway. |

The command reads, edits and signs, and every gateway has the key that encrypts the value. A forged
read would thus get the operator's signature. A sequence number does not prevent that, so the entry
names the hash of its predecessor. The command also checks both entries against a signed `log_hash`.

The merge survives read-only, for the time between a gateway's upgrade and the import. A network that
starts with rules version 3 never runs it, so its first key is registered once it runs.

## The lease

| Option | Verdict |
| --- | --- |
| A barrier per read | Costs every read a round. |
| A `Sync` entry per renewal | Every gateway would add rounds to the history forever. |
| The age of the latest header, in log time | Needs a clock that agrees with the signers'. A backlog of old rounds looks fresh to any estimate that is taken from those rounds. |
| **A linearizable read of the log's end, valid once that position is applied** | Chosen. It appends nothing, and is the same for light gateways. |

Renewals overlap. If each waited for the previous one, a steady lag of half the duration would end
the lease; now it takes nine tenths.

Mistakes on the way:

- A successful renewal cleared the log client's last error, which would have hidden a full log disk
  from the diagnosis. Only appends set it now.
- A read that was waiting for its outcome failed if the lease lapsed meanwhile. It now takes a barrier.
- A light gateway emptied its records on a change of source, and could miss some if it changed back
  within a round trip. Records are now kept per connection, and an older round ends the lease.

## Measurements

One run each, with 40 nodes, 3 ledger gateways, 1 light gateway and etcd, on 18 shared cores with a
load average above 100. The times exclude the start of the command's interpreter.

| Operation | All gateways confirm, 5 calls | One ledger gateway is down, 2 calls |
| --- | --- | --- |
| Create a key | 0.42 to 0.82 s | 5.8 to 5.9 s |
| Revoke a key | 0.70 to 1.03 s | 5.5 to 5.8 s |
| `DELETE` | 0.13 to 0.18 s | 5.1 to 5.2 s |

- A request pays one read of the monotonic clock at the frontend, and one per lookup in the ledger: 0.16 to 0.25 µs each.
- While that network was offered 150,000 requests a minute and certified 8% of them, all 1,908
  authenticated probes of the four gateways found a lease.
- In `single-failure`, only a gateway that was restarting answered without a lease. None did when the
  log's leader was killed or paused.

## Left open

A light gateway takes the tenants on its source's word: after a rotation of the operator key, it
could not verify an entry that the previous key signed. Usage records are also any gateway's word.
An independent retry left both. A forged key can read, erase and bind, which the source can do itself, and
it ends with the source. False usage is confined to the entries of the source and its light gateways.
