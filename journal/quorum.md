# Quorum: adaptive, over one ranking

## Problem

A segment needs enough signers that 20% of the pool almost never holds them all, and few enough
that it finishes while 20% withhold and 5% are paused. The first sketch, 6 of 9, fails both: it is
captured once in 330 draws ([observed](capture-and-grinding.md)) and misses its quorum in 15% of draws.

## Options

These are exact figures from `venire plan` for 4,000 nodes, 800 of them dishonest.

| Design | Capture per committee | Signers at 5% / 24% / 49% absent | No quorum at 24% absent |
| --- | --- | --- | --- |
| 6 of 9 | 3.0e-3 | 6 | 0.15 |
| Any 27 of the first 64 ranks | 3.7e-5 | 27 | |
| Any 27 of the first 128 ranks | 0.41 | 27 | |
| Fixed, sized for each absence rate | at most 2^-60 | 40 of 51 / 63 of 108 / 133 of 331 | 1.2e-5 |
| **Adaptive** | 2.7e-19 | 30 / 46 / 97, from 32 / 61 / 190 ranks | 7e-90 |

- **Replacing an absent checker by the next rank** at a constant quorum is the obvious design and is
  broken. The first 27 ranks are all dishonest with probability 9e-20, but absence has no proof, so
  a gateway can call every honest member absent.
- **A fixed committee** must be sized for the worst absence in advance. Surviving the loss of 49%
  takes 133 signers on every ordinary day, where the adaptive rule takes 30. A smaller committee
  needs redraws, which add a beacon round and a second execution when the pool is already slow.
- **Adaptive** charges for each skip by raising the quorum. The weights `1/((k+1)(k+2))` sum to 1
  over all skip counts `k`. The union bound wastes little: the exact probability is 2.7e-19 against
  the bound of 8.7e-19, a difference worth less than one signer.

## What we got wrong

We expected the cap of 512 ranks to make the bound degrade gradually above 20%. Computing the exact
first-passage probability showed that at 30% it is 87,000 times worse than 63 of 108. The long
prefixes, in which the required share of signers is lowest, dominate. The cap trades this margin
against liveness:

| Cap | Capture at 25% | Capture at 30% | No quorum at 24% absent | At 49% absent |
| --- | --- | --- | --- | --- |
| 128 | 1.5e-15 | 2.2e-11 | 2.5e-6 | 0.94 |
| 256 | 3.7e-14 | 1.3e-8 | 9e-27 | 0.054 |
| 384 | 7.3e-13 | 1.3e-6 | 5e-55 | 1.4e-5 |
| **512** | 1.1e-11 | 4.8e-5 | 7e-90 | 3.7e-11 |

We kept 512, since the network must answer after losing 49% of its nodes. An operator who fears 30%
sets `planned_size` to 6,000, which restores 2^-60 for 42 signers instead of 30 at 5% absent.

## Other systems

| System | Members | Quorum | When members are absent |
| --- | --- | --- | --- |
| drand [1] | One group that shares a key; no sampling | A threshold of shares | Any other holders of shares serve |
| Algorand [2] | Each account draws privately, by stake | Fixed: 2,267 of an expected 2,990 in the soft step, 1,112 of 1,500 to certify | Further steps and periods, each with a new committee |
| Ethereum [3] | A public swap-or-not shuffle of 90 rounds; committees aim at 128 or more, above a stated minimum of 111 | An attestation carries a bitmap of whoever signed | Nobody replaces them |
| Polkadot approvals [4] | Each validator draws a delay tranche privately, and reveals it when needed | Enough assigned checkers approve, and nobody disputes | Each no-show adds a whole tranche |
| Venire | A public, lazy Fisher-Yates shuffle | Grows with the skipped ranks | The same ranking is read further |

Polkadot is the nearest: silencing a checker there also brings in more checkers. It relies on gossip,
a no-show timeout of at least 6 s, and one honest checker's dispute reaching the others before
finality. A client that holds only a certificate can observe none of these, so our penalty for a skip
is a function of the bitmap alone. Private draws, as in Algorand and Polkadot, hide a committee from
targeted corruption. We gave that up: a gateway must know whom to send the inputs to, and a verifier
must see who was skipped. The 30 s settlement window limits the exposure.

Ethereum's shuffle gives random access to any rank, at 90 rounds of hashing. We read only prefixes,
for which Fisher-Yates needs one hash per 8 ranks.

## Sources

1. drand/drand: `crypto/schemes.go` at `075e5d6`, `common/time.go` at `a4ecbca`.
2. algorandfoundation/specs at `e34bd60`: `_archive/dev/abft.md`, `_archive/dev/partkey.md`,
   `src/abft/abft-parameters.md`, `src/crypto/crypto-state-proofs.md`.
3. ethereum/consensus-specs at `96c24f0bf`: `beacon-chain.md`, `validator.md` and
   `p2p-interface.md` in `specs/phase0/`.
4. paritytech/polkadot-sdk at `0335cf1`: `polkadot/roadmap/implementers-guide/src/protocol-approval.md`.
