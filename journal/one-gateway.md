# One gateway's word, rules version 3 and replacing the CA

## Problem

At 0541fcb, one unproven `evicted` message ended 10 of 10 nodes, and one `Accept` with an empty
payload stopped trimming at every replica. A copy of the operator's directory could revoke
certificates for good. Listing everything that is believed on one gateway's word found four more:

- A node signed whatever use count a gateway named. A gateway could collect signatures for future
  counts, and later rejoin or remove the node at will.
- A gateway that said `joining` lifted the node's CPU limit, because a joining node does not pause.
- `invite revoke` printed success on the reply of the first gateway, which need not append anything.
- An `Erase` could name a future position. Replicas that followed the log ignored it, but one that
  installed both entries in one range erased the later request.

## Ending a node

| Option | Result |
| --- | --- |
| A signed proof | A header proves that a key is absent from the roster, but not why, and a rejected invite has no entry at all. Not built. |
| Never exit | A revoked volunteer would dial for ever, and `node leave` could not finish. |
| **A majority of the ledger gateways** | 10 of 10 nodes stay. Two gateways can be behind together after a restart, so one that is not current also sends no final status. |

Light gateways send no status, so a network with more of them than ledger gateways had no majority.
They now say so in their first message. A hostile gateway that claims this only loses its vote.
The cost: with half of the ledger gateways down, a node cannot rejoin or learn of its eviction.

## New records during a rolling upgrade

0541fcb hashes a record that it cannot decode as `Malformed(SHA-256(record))`.

| Option | Result |
| --- | --- |
| Trailing fields, as version 2 did | A field at its default, or hidden behind a repeated map key, decodes in the new release only. The decoded value no longer shows it. |
| Decode by the current version | Signers decode up to 64 records ahead of the ledger, across the switch. |
| **Frozen types; a new type has one encoding** | The ledger recomputes the record's hash from the entry when it applies it. |

104,715 records that 0541fcb judged, most of them mutants, gave the same verdicts and the same 2,862
headers in the new code. 1,627 such records are a fixture.

The restored invite could not be fixed under version 2: headers that 0541fcb signed must replay, and
both releases must agree on a join during the upgrade. Version 3 ends such invites when it starts.

Changing the version changed every seeded draw, and a test of light gateways failed. It had passed by
luck: the executor's stall estimate did not reliably notice a source that omits entries. A light gateway
now waits for one of its own confirmed commits. A `rules_version != 2` in catch-up would also have
silently disabled staged transfers.

## Replacing the CA

| Option | Result |
| --- | --- |
| Trust both CAs, roll, then drop one | No outage, but three passes over all machines, and the leaked key keeps full rights in etcd until the last. It also fails once the attacker has revoked the servers. Not built. |
| The old CA names its successor | The attacker can sign that too. |
| The CA in the policy | `Policy` is frozen, and nodes hold no genesis file to check it. |
| **Renew all, restart together, cross-certify** | One pass and one short outage. A node that was stopped throughout still adopts the new CA. |

The CA has path length 0, so a cross-certificate works only because it is self-issued, which OpenSSL
exempts (RFC 5280, 6.1.4). Revocations were matched by serial number alone, so the old CA could have
revoked new certificates at a node that had not switched. They now match the issuer too.
