# Evidence with two exchanged aggregates is certified (fixed from rules version 4)

**Found by** the [journal](../aggregation.md), which admitted it.

**Symptom.** A gateway can exchange two committees' aggregates before the signers see them, and the
certificate verifies.

**Cause.** Signers and verifiers check the sum of the aggregates. It still proves that every listed key signed
its own segment's message, so no output can be forged. Nobody can exchange them afterward, because the outcome
leaf holds the evidence's hash.

**Attempt.** `experiments/archive/rules_version_4.patch` adds a rules version 4, under which the signers and the Python
verifier give each aggregate a random weight. These are medians of 100 alternating checks of six committees of 33, on a
shared core:

| Check | CPU ms per batch | Exchanged aggregates |
| --- | --- | --- |
| The sum | 3.5 | Accepted |
| Random weights | 4.4 | Rejected |
| Six separate checks | 6.7 | Rejected |

30,000 requests a minute are about 27 batches a second, so the weights would cost each signer 2 to 3% of a core. That is
computed, and not measured under load. The cost is no obstacle.

**Why version 3 keeps it.** Compatibility is the obstacle. Every header carries its rules version, and a client of 0.3.0 accepts none above 3. Against
a local network with the patch, its `venire infer` failed with ``Expected `int` <= 3``. The rule cannot come without a
version either:

| Alternative | Why not |
| --- | --- |
| Signers are strict from their upgrade on | One such `Settle` would split a mixed network's signers over a header, and a stored log that holds one would fail its audit. |
| Only verifiers are strict | A stored certificate would stop verifying, and a committed vector requires it to. A gateway could also give an ID an only outcome that no client accepts. |
| A new entry type starts the rule, and headers keep version 3 | It is a second upgrade mechanism, and verifiers could still not tell which certificates the rule covers. |

The rule belongs in the next version that clients must upgrade for anyway.

**Fix.** The evidence of [rules version 4](../rules-version-4.md#signatures) holds only the sum, which is cheaper than either check.

**Test.** `tests/protocol/test_bls.py::test_exchanged_signatures_are_rejected`, expected to fail, and for version 4
`test_certify_has_no_aggregates_that_could_be_exchanged`.

**Cost.** None.
