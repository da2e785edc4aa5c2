# The settlement window has no bound in real time (open)

**Found by** the project's own security analysis.

**Symptom.** A `Settle` is valid a minute after its commit if log time stood still meanwhile. An
attacker then has more than 30 s to corrupt the drawn committees.

**Cause.** An entry's validity is a function of the entries before it, and only a later clock reading
shows that time has passed.

**What was done.** Gateways admit no request while log time is stale, so a stall starts few new draws.
A hostile gateway can still keep a commit open.

**Why it is open.** No check outside the ledger's rules helps. A signer that judged a `Settle` by its
own clock would cut another header than its peers, and one that withheld its share would have to sign
the same round later. A fix needs a new rules version in which a `Settle` takes effect only after
three later readings, which adds up to a tick of 0.3 s to every answer, or carries signers' timestamps.
Neither was built.

**Test.** `test_settlement_is_invalid_a_minute_after_its_commit` in `tests/signer/test_clocks.py`, which
is expected to fail.
