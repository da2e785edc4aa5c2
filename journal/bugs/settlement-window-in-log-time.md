# The settlement window has no bound in real time (fixed from rules version 4)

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
| The log member holds a `Settle` while log time is stale | It would have to compute log time, which takes the policy's signers, and so a ledger. |

**Attempt.** `experiments/archive/rules_version_4.patch` adds a rules version 4. A valid `Settle` certifies its requests only
once three signers' readings name its round or a later one, which shows that they followed it, and lie within the window. The
prototype keeps the waiting settlements in memory, and omits restarts, catch-up and the audit. In the simulator, with 10 nodes
and 200 requests for each of three seeds:

| | Version 3 | Version 4 |
| --- | --- | --- |
| p50, simulated ms | 47 to 49 | 203 to 209 |
| p99, simulated ms | 61 to 63 | 312 to 328 |
| A `Settle` after three signers were down for 60 s | Certified | Dropped |
| A timely `Settle`, 30 ms before that outage | Certified | Dropped |

**Why that was not kept.** The rule closes the window, but it adds about 155 ms to the median answer, which takes 110 ms on 4,000 nodes,
and an outage discards timely settlements, whose batches must run again. Signers that append a reading after each
`Settle` would wait less, for five more entries and one more round per batch. The other rule, a threshold of signers'
timestamps over the evidence inside the `Settle`, adds a round trip and a field instead. Neither variant was built.

Any of them needs version 4 in every header, which clients of 0.3.0 reject: against a local network with the patch, their
`venire infer` failed with ``Expected `int` <= 3``.

**Fix.** The table's third row was nearly right. In [rules version 4](../rules-version-4.md#the-settlement-window) the entry names its draw's position, which the
ledger validates, so the member needs only that position's age. `test_certify_is_invalid_a_minute_after_its_commit` covers it.

**Test of version 3.** `test_settlement_is_invalid_a_minute_after_its_commit` in `tests/signer/test_clocks.py`, which
is expected to fail. It asserts the entry's verdict. Under the prototype's rule it would have to assert the request's outcome, and
under timestamps it would have to delay the votes, since a late copy of timely evidence is harmless.
