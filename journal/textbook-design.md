# The textbook design, and fixed against adaptive quorums

Batching, one draw for six segments, aggregate verification and the adaptive quorum all add code.
The requirement was 5 times the rate of a design without them, at equal safety.

Commit `de5c362`. The [method and its limits](../experiments/archive/README.md) apply: short
trials, on a machine without VNNI. The designs ran alternately.

## What was built

- `fixed`: a committee of 108 and the smallest quorum with a capture probability of at most 2^-60.
  That is 63 for 800 dishonest of 4,000. A constant 63 would not be equally safe under churn: 803 of
  3,990 need 64, and 800 of 3,200 need 70. Checkers are asked as in the product, and a committee
  that cannot reach its quorum is redrawn.
- `textbook`: the same rule with all 108 asked, one request per batch, and for each segment in turn
  its own commit, beacon round and check. The gateway verifies each of the quorum's votes singly.
  Options: `--set scheduling.max_batch_size=1 --set scheduling.min_spare_count=108
  --set verifier_count=8 --duration 7`.

Three choices favor the textbook design: it keeps the hedged workers, votes beyond the quorum are
not verified, and signers and clients still verify aggregates.

## Textbook against product

Every request of these trials was certified. The textbook trials hold only 30 to 200 requests, so
their p99 is close to their maximum, and the offered rate varies around the nominal one.

| Design, rate/min, strategy | Offered/min | Settled/min | p50 ms | p99 ms | CPU |
| --- | --- | --- | --- | --- | --- |
| textbook, 300, delay | 317 / 274 / 317 | 334 / 249 / 300 | 260 / 250 / 251 | 345 / 322 / 314 | 1721 / 1885 / 1880 |
| textbook, 450, withhold | 574 / 489 / 377 | 583 / 437 / 403 | 276 / 277 / 264 | 421 / 532 / 499 | 1569 / 1717 / 1505 |
| textbook, 700, withhold | 540 / 643 / 840 | 523 / 669 / 840 | 279 / 305 / 435 | 488 / 518 / 1058 | 1619 / 1543 / 1582 |
| textbook, 1,000, withhold | 986 / 1080 / 806 | 1063 / 1020 / 814 | 644 / 1091 / 514 | 1131 / 1701 / 948 | 1500 / 1576 / 1566 |
| textbook, 1,600, withhold | 1680 / 1500 / 1757 | 1123 / 1029 / 1037 | 3677 / 3387 / 4669 | 6811 / 5701 / 7204 | 1469 / 1580 / 1593 |
| product, 12,000, withhold | 12220 / 12050 / 12230 | 11540 / 11530 / 11770 | 433 / 349 / 314 | 990 / 586 / 596 | 128 / 133 / 132 |
| product, 20,000, withhold | 19710 / 20250 / 18880 | 18710 / 18620 / 17630 | 895 / 722 / 573 | 2603 / 2070 / 1410 | 82 / 86 / 92 |

- With p99 at most 1 s, the textbook design reaches about 800/min and the product 12,000: **15 times**.
  No rate between 12,000 and 20,000 was tried.
- Ignoring latency, it saturates at 1,030 to 1,120/min. The product settled 17 times that, which is
  a lower bound on its capacity.
- Of its 1.6 CPU seconds per answer, 0.7 are the gateways' verification, 0.4 the nodes and 0.16 the
  signers' verification. Its certificate is 6,560 bytes against 3,600. A file of its answers verifies
  at 36/s against 830 to 1,270/s, because answers share no evidence.
- Redraws were rare: one trial had 6.05 commits per answer, and the others 6.00.

## Fixed against adaptive, everything else equal

| Rate/min, strategy | Quorum | p50 ms | p99 ms | Asked | Signers | CPU |
| --- | --- | --- | --- | --- | --- | --- |
| 6,000, delay | adaptive | 154 / 139 / 141 | 216 / 204 / 201 | 41 / 40 / 40 | 36 / 36 / 36 | 175 / 158 / 179 |
| | fixed | 282 / 296 / 276 | 498 / 688 / 613 | 84 / 85 / 85 | 63 / 63 / 63 | 253 / 240 / 259 |
| 12,000, delay | adaptive | 354 / 298 / 277 | 690 / 507 / 527 | 61 / 62 / 59 | 44 / 45 / 44 | 132 / 131 / 131 |
| | fixed | 448 / 489 / 446 | 791 / 962 / 775 | 85 / 84 / 81 | 63 / 63 / 63 | 138 / 127 / 130 |
| 12,000, withhold | adaptive | 433 / 349 / 314 | 990 / 586 / 596 | 68 / 71 / 68 | 51 / 53 / 52 | 128 / 133 / 132 |
| | fixed | 414 / 371 / 369 | 1029 / 594 / 899 | 84 / 82 / 85 | 64 / 64 / 64 | 126 / 136 / 135 |
| 20,000, withhold | adaptive | 895 / 722 / 573 | 2603 / 2070 / 1410 | 63 / 69 / 70 | 48 / 51 / 51 | 82 / 86 / 92 |
| | fixed | 1154 / 986 / 908 | 10935 / 5078 / 2119 | 80 / 80 / 80 | 64 / 64 / 64 | 79 / 86 / 81 |
| 60,000, withhold | adaptive | inf / 8780 / inf | inf | | | 78 / 77 / 108 |
| | fixed | 11910 / 11467 / 10863 | inf | | | 98 / 89 / 87 |

At 20,000 the fixed quorum certified 99.3 / 99.6 / 100%. At 60,000 the adaptive one certified
40 / 75 / 40% and the fixed one 56 / 58 / 62%. The gateways' counters are missing from all six
reports of that overload, and the cause was not found.

The adaptive quorum stays. With CPU to spare it halves p50 and cuts p99 to a third. Its advantage is
within the spread of the runs just after 800 nodes start to withhold, and it has none in overload.
On a busy machine the CPU per answer is equal, because the fixed design forms larger batches and
pays in latency. The fixed quorum has one merit: skips cannot enlarge it, so the feedback loop in
[hedging-and-batching](hedging-and-batching.md) cannot occur.
