# Open: evidence with two exchanged aggregates is certified

**Found by** the [journal](aggregation.md), which admitted it.

**Symptom.** A gateway can exchange two committees' aggregates before the signers see them, and the
certificate verifies.

**Cause.** Signers and verifiers check the sum of the aggregates. It still proves that every listed key signed
its own segment's message, so no output can be forged. Nobody can exchange them afterward, because the outcome
leaf holds the evidence's hash.

**Why it is open.** Stored certificates of this form must keep verifying, and a committed vector requires it.
A fix is a new ledger rule, with separate or randomly weighted checks in the signers and in both verifiers. It
was not attempted.

**Test.** `tests/protocol/test_bls.py::test_exchanged_signatures_are_rejected`, expected to fail.

**Cost.** None.
