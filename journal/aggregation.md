# Votes: BLS aggregates in G1, verified as sums

## Problem

A batch collects about 180 votes with 5% of nodes absent, and 280 with 24%. The gateway, five signers
and every client check them, and each answer carries them in a certificate of at most 8 KiB.

## Measurements

One core of a shared Zen 5, Python 3.11. Repeats differ by up to a factor of two: the first column is
the library comparison, and the second is `venire.protocol.bls`.

| Operation | Comparison | As shipped |
| --- | --- | --- |
| Sign in G1 (pyblst) | 220 µs | 142 µs |
| Sign in G2 (pyblst, blspy, chia_rs; milagro) | 600 to 700 µs; 2,100 µs | |
| Verify one statement | 1,600 µs | 1,011 µs |
| Verify several in one check | 5,300 µs for 8 | 2,918 µs for 6 |
| Decompress a vote with the subgroup check | 88 µs | |
| Uncompress one's own vote | | 23 µs |
| Sum uncompressed votes (arkworks) | 2 µs each | 54 µs for 40 |
| Decompress a key | | 82 µs |
| Sum 40 cached keys | | 82 µs |
| Find 1 bad vote of 30; 6 bad votes | 20 ms; 68 ms | |

## Options

Computed from those figures for a batch of 6 x 40 votes. Each row changes one thing.

| Design | Vote bytes per certificate | CPU to check a batch |
| --- | --- | --- |
| Ed25519, every signature kept | 15,360 | not measured here |
| BLS, each vote verified | 288 and the bitmaps | 243 ms |
| Verify each segment's aggregate | the same | 47 ms |
| Cache decompressed keys | the same | 28 ms |
| **Send votes uncompressed** (gateway) | the same | 6.9 ms |
| **Six aggregates in one check** (signers, clients) | the same | about 3 ms |

Ed25519 exceeds the certificate's size limit by itself. Signatures are in G1 because a key is
decompressed once, while 240 votes are signed per batch: G2 would add about 0.1 s of volunteers' CPU
to each. One aggregate for all six segments would save 240 bytes, but an error could no longer name
its segment.

## What aggregation costs

- **One bad vote spoils the sum**, and finding it takes as long as checking three batches. The
  offense has no transferable proof either. The gateway therefore authenticates connections, bisects
  a spoiled sum, and bans the offenders through the log for a day.
- **Rogue keys.** A key chosen as a difference of keys forges an aggregate; a test does so. Joining
  requires a proof of possession in its own domain.
- **Infinity.** The library accepts an infinite key with an infinite signature. We reject each such
  key and each such sum. Two colluders with opposite keys make a sum of valid votes fail, so
  bisection confirms an offender singly before it is banned.
- **A valid sum does not validate its terms.** Exchanging two segments' aggregates passes the joint
  check. That is harmless, since every key still signed its message, but two verifiers must agree on
  it: the specification defines the sum, and a test vector covers it.
- **arkworks is not constant-time and accepts a malformed infinity**, so it only converts and adds
  votes. blst checks the sum's subgroup.

## Other systems

The sources are listed in [quorum.md](quorum.md#sources).

| System | Votes | Difference |
| --- | --- | --- |
| drand [1] | Threshold BLS, with schemes in G2 and in G1; it does not aggregate independent keys | One signature would be smaller still, but needs a key generation per committee, and hides who was skipped. We use it for the beacon alone. |
| Ethereum [3] | BLS aggregates with bitmaps and proofs of possession; 48-byte keys and 96-byte signatures; about 16 aggregators per committee | The same construction with the groups exchanged. Its gossip verifies each attestation before forwarding; our votes make one authenticated hop, so we can verify the sum first. |
| Algorand [2] | One-time Ed25519 keys, deleted after use. Outsiders get state proofs, which reveal a pseudorandom sample of signatures. | Forward-secure, which ours is not. Sampling pays with thousands of signers, not with 40. |
| Polkadot approvals [4] | Individual signatures, gossiped; one signature may approve several candidates | We amortize the same way, with one vote on the Merkle root of up to 256 requests. It needs no portable certificate. |
