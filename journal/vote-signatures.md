# Vote signatures

A batch costs over 200 node signatures. BLS signs slowly and aggregates; Ed25519 signs quickly and
does not. One invalid BLS vote also spoils its aggregate. The
[method and its limits](../experiments/archive/README.md) apply to both comparisons.

## Ed25519 against BLS aggregates

Commit `de5c362`. In the variant, nodes sign everything with Ed25519 (libsodium), and the evidence
holds every vote. The gateway, each signer and the client verify each one. A signer spreads the six
committees over its verifier processes. The beacon stays BLS. Batch verification was not tried.

| Rate/min, strategy | Scheme | p50 ms | p99 ms | CPU, all | Nodes | Signers' verification |
| --- | --- | --- | --- | --- | --- | --- |
| 6,000, delay | BLS | 154 / 139 / 141 | 216 / 204 / 201 | 175 / 158 / 179 | 91 / 82 / 90 | 27 / 26 / 29 |
| | Ed25519 | 148 / 143 / 155 | 217 / 222 / 225 | 174 / 174 / 179 | 67 / 67 / 68 | 47 / 48 / 49 |
| 12,000, delay | BLS | 354 / 298 / 277 | 690 / 507 / 527 | 132 / 131 / 131 | 86 / 84 / 83 | 13 / 14 / 14 |
| | Ed25519 | 172 / 168 / 184 | 271 / 256 / 306 | 112 / 105 / 116 | 54 / 52 / 57 | 25 / 23 / 26 |
| 12,000, withhold | BLS | 433 / 349 / 314 | 990 / 586 / 596 | 128 / 133 / 132 | 85 / 88 / 86 | 11 / 13 / 13 |
| | Ed25519 | 350 / 322 / 358 | 679 / 603 / 601 | 133 / 136 / 134 | 72 / 73 / 73 | 26 / 28 / 27 |
| 20,000, withhold | BLS | 895 / 722 / 573 | 2603 / 2070 / 1410 | 82 / 86 / 92 | 61 / 65 / 67 | 4 / 5 / 6 |
| | Ed25519 | 657 / 648 / 561 | 1665 / 1727 / 1550 | 90 / 88 / 85 | 60 / 59 / 57 | 12 / 11 / 11 |

| | BLS | Ed25519 |
| --- | --- | --- |
| Mean certificate, bytes of JSON | 3606 / 3625 / 3585 | 25660 / 25588 / 25936 |
| Verifying one answer with its keys loaded, ms | 10.6 / 10.7 / 10.5 | 15.5 / 16.4 / 16.5 |
| Verifying a file, answers/s in the first second | 1270 / 1096 / 832 | 327 / 328 / 322 |

The last row overstates the difference: the BLS runs had a further, overloaded trial, so their
sample came from larger batches. BLS runs at 12,000/min alone (`6044dc9`) gave 540 / 520 / 573.

BLS stays, for the certificate: Ed25519's is 7 times as large and 3 times the 8 KiB limit. It does
not stay for speed. Ed25519 mostly moves CPU from the volunteers to the operator, but at 12,000/min
under `delay` it **halved p99**, with 46 nodes asked per segment against 61.

## Bisection against verifying unproven senders singly

Commit `6044dc9`, 12,000/min, as 800 nodes switch to `bad-signature` at once.

Dishonest nodes behave well until they switch, so by then they are proven senders, and verifying
only new senders (`single_votes=unproven`) would catch almost none of them. That mode was not timed.
The timed one (`revoking`) makes every sender unproven again at the first spoiled aggregate.

| Policy | Certified | p50 ms | p99 ms | Gateways' verification, CPU |
| --- | --- | --- | --- | --- |
| Bisect a spoiled aggregate | 100 / 100 / 100% | 484 / 651 / 596 | 905 / 1216 / 1297 | 8 / 6 / 5 |
| Verify unproven senders singly | 6 / 87 / 91% | inf / 8102 / 4969 | inf | 119 / 66 / 41 |

The bisection trial followed `delay` trials and the other followed `withhold` trials, so their
starting states differed.

Bisection stays, although its p99 over these 6 s passed 1 s in two runs. The likely cause of the
other policy's failure, not confirmed by a profile: each gateway must verify 4,000 senders in three
processes, votes that wait for a verdict count as late, and the extra asks lengthen that queue. A
variant that suspends the timeout for waiting votes might do better.
