# The settlement window has no bound in real time (open)

**Found by** the project's own security analysis.

**Symptom.** A `Settle` is valid a minute after its commit if log time stood still meanwhile. An
attacker then has more than 30 s to corrupt the drawn committees.

**Cause.** An entry's validity is a function of the entries before it, and only a later clock reading
shows that time has passed.

**What was done.** Gateways admit no request while log time is stale, so a stall starts few new draws.
An honest gateway also abandons a batch by its own clock, so only a hostile one can use the extension.
`test_honest_gateway_ignores_votes_that_arrive_a_minute_into_an_outage` shows that.

**No fix is possible under the present kind of rule.** Take two histories: a timely `Settle` followed by an
outage, and an outage followed by a late `Settle`. Up to and including the `Settle`, their logs are equal byte for
byte. In the first, a signer that was still running may have signed it as valid, so a rule that reads only that
prefix must accept both. The other places for a check fail too:

| Check | Why not |
| --- | --- |
| A signer judges by its own clock | Signers on both sides of the limit cut different headers, and may sign no second one, so the network stops. |
| A signer withholds its share | It would have to sign the same round later. |
| The log member admits a `Settle` only for a recent commit | It cannot validate entries. A gateway could repeat the commit, and a restarted member knows no commit's age. |

**Why it is open.** A fix needs a rules version in which a `Settle` carries a threshold of signers' timestamps, or
takes effect only after three later readings. The first adds a round trip and a field to every settlement. The second
adds up to a tick of 0.3 s to every answer, and settlements that stay pending across rounds to the ledger, catch-up and
the audit. Neither was built.

**Test.** `test_settlement_is_invalid_a_minute_after_its_commit` in `tests/signer/test_clocks.py`, which
is expected to fail.
