# Beacon: a threshold signature of the header that holds the commitment

## Problem

Whoever can evaluate a draw before committing can retry offline, for the price of a hash, and no
draw budget applies. Against 6 of 9, such a gateway [forges with every commit](capture-and-grinding.md).
An offline verifier must therefore see that the randomness came after the commitment, without
trusting a clock. Each answer also waits for the beacon, within a target of one second.

## Options

The sources are listed in [quorum.md](quorum.md#sources). We built the first two options as
experiments, and judged the other systems' from their specifications.

| Source of randomness | Who knows or influences it early | Why not here |
| --- | --- | --- |
| Hash of the request ID | The submitter | Offline grinding |
| The latest published beacon | Everyone | Offline grinding of the commitment's nonce |
| drand [1]: a threshold BLS signature of the round number, chained to the previous signature or not, on a fixed period | Nobody below the threshold | The message holds no data of ours. Proving that a commitment came first needs a trusted timestamp, and each answer waits for the period. |
| Ethereum [3]: proposers mix the hashes of their BLS signatures into an accumulator, read with an epoch of lookahead | A proposer chooses between its contribution and no block | Committees are known an epoch ahead by design. The specification notes that unbiasable randomness would allow smaller ones. |
| Algorand [2]: the proposer's VRF of the seed of two rounds earlier | The proposer sees it first | Needs a leader, and consensus on its proposal |
| Polkadot [4]: the block producer's VRF output seeds the checkers' own VRFs | The producer; by equivocating it can learn assignments early, for which there is a separate assignment criterion | The same, and the draw is safe only because assignments are private |
| **Threshold BLS signature of the round header** | Nobody below the threshold | Chosen |

We use drand's primitive with another message. The header covers the commitments and the roster, so
one signature is the randomness, the proof of order and the agreement on membership. A later header
covers the outcome, which makes it final. A withheld share delays a value but cannot change it.

The costs are five signers to operate, and two rounds per answer. All six segments are committed
together and drawn from one round; a round per segment would make seven in sequence.

## Figures

| Step of a round | Time |
| --- | --- |
| etcd, from append to watch, 1 KiB | p50 3.7 ms, p99 6.5 ms |
| Sign a share in G1 | 0.14 ms (0.22 ms in the library comparison, against 0.6 to 0.7 ms in G2) |
| Combine three shares | 0.38 ms |
| Verify the result | 1.0 ms |

A receiver combines first and verifies once, for 1.4 ms. It verifies the three shares, for 3 ms more,
only if that fails, and then ignores the offender for 10 s. Since a round costs milliseconds, rounds
are cut on demand instead of on a period.

## Pitfalls

- **Uniqueness depends on the decoder.** Adding a point of order 3 to a signature, or the field
  modulus to its x coordinate, would give other bytes and so a second draw. Tests require both to be
  rejected. For the same reason a beacon signature is never verified as part of an unweighted sum.
- **A commitment must be hashed into its leaf.** Otherwise one commit could be the root of a subtree
  of commitments, each with its own draw and a valid path.
- **Log time can stop while rounds continue.** We assumed that the 30 s window was real time. Two
  corrupt signers that sign but append no readings, with one honest signer down, freeze it. Closing
  this needs fresh readings after each settlement, another log round trip per answer, so it is a
  [documented limit](../docs/security.md#what-is-not-promised). The draw budget is unaffected,
  because frozen time grants no commits.
- **A wrong signer list was fatal.** A policy with reordered share keys made every later round
  unsignable. The ledger now requires the keys to interpolate to the beacon key.
