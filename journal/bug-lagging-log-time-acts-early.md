# A lag of log time refused and erased early

**Found by** models. The [earlier fix](bug-stale-log-time.md) left a tolerance of 6 s. And in an overloaded rolling upgrade, the
fault test's checker saw a refusal 1 s early. That run was not repeated, so the first case below is only its likely cause.

**Symptom.** In the simulator, with a deadline of 10 s:

- A gateway that had received every round 0.9 s late since its start refused after 9.25 s, once the delay ended.
- Three signers started 4.5 s slow, and were corrected. A request was refused after 5.75 s, and retention was early too.

**Cause.** A deadline starts at the gateway's estimate of log time, and an age at a round's time. Both can lag, and
then catch up.

**Fix.** If the gateway's wall clock leads its estimate by 0.3 to 6 s, a deadline starts at that clock less 0.3 s. A wrong wall
clock can thus only delay a refusal. Retention and `prune --older-than` add 6 s to the age, but at most a tenth of it,
because a period of seconds should not be multiplied.

**Tests.** In `tests/signer/test_clocks.py`, the three whose names end in `_early`, and
`test_wrong_clock_of_a_gateway_moves_no_deadline`; `tests/deploy/test_prune_margin.py`. There is no script.

**Cost.** A refusal can be 5.7 s late if log time lags or the gateway's clock is fast. Beyond 3 s, a waiting POST gets 202
first. Retention is up to 6 s later. Periods below a minute, and lags above 6 s, remain limits.
