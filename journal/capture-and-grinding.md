# Capture, grinding and churn: the shipped design beside naive ones

## Problem

A probability of 2^-60 cannot be observed, and an attack that fails may just be a bad attack. Each
experiment therefore also runs against a naive design that it must break.

All ran on one machine with real node processes, three gateways, five signers, TLS and the embedded
log. The hostile gateway (`experiments/hostile/`) holds no node's or signer's key, so every vote and
share came from another process. It executes five segments honestly and has a colluder forge the
last.

## Capture

`python -m experiments.capture` at `bcb6be9`: 4,000 nodes, of which 800 forge. The gateway commits the
forgery under fresh nonces, and settles whenever it holds 6 of the first 9 ranks or a real quorum.

| | Shipped signers | Signers that accept 6 of 9 |
| --- | --- | --- |
| Commits | 20,000 | 20,000 |
| 6 of 9 captured (predicted: 60.6, standard deviation 7.8) | 47 | 67 |
| Adaptive quorum captured | 0 | 0 |
| Wrong answers certified | **0** | **67**, in 87 s |
| Accepted by a verifier patched to 6 of 9 | | 67 |
| Rejected by the shipped verifier, naming the forged segment | | 67 |
| `venire audit` of an honest gateway's export | passes | fails at a wrong verdict on a settlement |

Together that is one capture in 351 draws, against the predicted one in 330.

## Grinding

`python -m experiments.grinding` at `316ebec`: 200 nodes, of which 40 forge, and a budget lowered to 50
commits a second. Two signers give valid shares to the hostile gateway only; to everyone else, one
sends nothing and the other sends random points.

| Tactic, 1,000 draws each | Uniformity, p | Dishonest in the first 9 (1.8 expected) | 6 of 9 captured (2.4 expected) | Adaptive quorum captured |
| --- | --- | --- | --- | --- |
| Choose request IDs | 0.54 | 1.84 | 3 | 0 |
| Choose nonces against known randomness | 0.32 | 1.81 | 3 | 0 |
| Abandon commits | 0.15 | 1.75 | 2 | 0 |
| Repeat commitments | 0.63 | 1.81 | 2 | 0 |
| All | 0.03 | 1.80 | 10 of 9.6 | 0 |

The p-value is of a chi-squared test on how often each node is in the first 9 ranks. The pooled 0.03
is the lowest of ten: an earlier run, which hung in a later phase (see below), gave 0.33 to 0.82, and
0.53 pooled.

- **Naive seeds.** Against signers that seed 6 of 9 from the request ID, or from an earlier round's
  randomness, the first two tactics each produced **50 wrong answers from 50 commits**. The shipped
  verifier rejected all 100.
- **Chosen skips.** The last column lets the gateway skip every honest member. If skips did not raise
  the quorum, all 4,000 draws would be captured.
- **Budget.** The signers rejected 22,160 commits, and never admitted more than 50 in a second of log
  time. Flooding drew 1,000 in 19.2 s of real time.
- **Shares.** An honest gateway detected the corrupt shares, and exported the same randomness for all
  4,000 draws. Its log passed the audit.

The same gateway also tried each ledger rule, with genuine signatures. Every attempt failed, and both
controls succeeded: settling the bound text, and evicting a real forger.

| Goal | Attempts |
| --- | --- |
| Another text or tenant under a bound ID | Settle it with full quorums; relabel that evidence with the victim's key |
| An unlisted model | Make all nodes load it and vote on it; bind the ID to either model |
| A second outcome | Repeat the settlement; accept, commit and settle the ID again |
| No quorum | One signer short; all 40 colluders; an earlier round's randomness; settle after 30 s |
| Evict an honest node | Its right vote, or its vote on another input, segment or model, as signed and relabeled |

## Churn

`python -m experiments.churn --changes N` at `17703e9` (the control at `fd32fc3`): 200 honest nodes, 600
requests in 60 s. Each gateway draws 27 members for every commit from the pinned roster, and also
from the nodes connected to it. A draw conflicts if two gateways name different members. The naive
committees are recorded and not used.

| Joins and leaves a minute | Own view, shuffled | Own view, rendezvous hashing | Pinned roster |
| --- | --- | --- | --- |
| 0 | 0 of 581 | 0 | 0 |
| 200 | 17 of 600 | 3 | 0 |
| 2,000 | 112 of 606 | 21 | 0 |

In each run all 600 answers verified, and the three exports agreed and passed the audit. Loopback
is the naive design's best case, because the views differ only for milliseconds. Rendezvous hashing
makes conflicts rarer but does not remove them.

## Version 2: adversarial eligible sets

The gateway excludes every honest member, so the floor leaves half the roster, 40% of it dishonest.

| `capture --nodes 300 --commits 1000` | 6 of 9 captured (predicted) | Adaptive quorum captured | Wrong answers |
| --- | --- | --- | --- |
| Shipped signers, 300 eligible | 3 (2.6) | 0 | 0 |
| Shipped signers, 150 eligible | 106 (92.5) | 0 | 0 |
| Signers that accept 6 of 9, 300 eligible | 1 (2.6) | 0 | 1 |
| Signers that accept 6 of 9, 150 eligible | 109 (92.5) | 0 | 109 |

`grinding` at its defaults drew 4,063 committees from that set: uniformity p = 0.71, 6 of 9 captured
361 times against 361.5 predicted, and no adaptive quorum. Choosing the set after the draw and banning
a member failed. Capture has not been repeated on 4,000 nodes.

## Flooding

`flooding --duration 5`, 200 nodes, at a load average near 80 on 32 cores. At first the other gateways
answered 503 until the client gave up: the log limited a gateway's unread records by number and size,
but an invalid settlement costs each signer about 8 ms. Records are now charged by their estimated
cost, and every request is certified, though slowly.

| Flood | None | Invalid settlements | Invalid leaves | Commits | Syncs |
| --- | --- | --- | --- | --- | --- |
| Median latency, s | 0.8 | 4.6 | 2.7 | 2.1 | 3.2 |
| Maximum, s | 1.3 | 5.5 | 3.7 | 2.9 | 4.6 |

## What failed

- The first churn runs found only 2 and 13 shuffled conflicts. Requests and membership changes were
  both periodic, with a fixed phase. Arrivals are now random.
- The first grinding run hung with no forger left in the roster. The likely cause is that the hostile
  gateway stalled while computing, so honest gateways took its pending requests over and evicted the
  nodes that forged them. It now encrypts its payloads with its own secret, and keeps its colluders.
