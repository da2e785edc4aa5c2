# A lag of log time refused and erased early

**Found by** models. The [earlier fix](stale-log-time.md) left a tolerance of 6 s. And in an overloaded rolling upgrade, the
fault test's checker saw a refusal 1 s early. That run was not repeated, so the first case below is only its likely cause.

**Symptom.** In the simulator, with a deadline of 10 s:

- A gateway that had received every round 0.9 s late since its start refused after 9.25 s, once the delay ended.
- Three signers started 4.5 s slow, and were corrected. A request was refused after 5.75 s, and retention was early too.

**Cause.** A deadline starts at the gateway's estimate of log time, and an age at a round's time. Both can lag, and
then catch up.

**First fix.** If the gateway's wall clock leads its estimate by 0.3 to 6 s, a deadline starts at that clock less 0.3 s. A wrong wall
clock can thus only delay a refusal. Retention and `prune --older-than` added 6 s to the age, but at most a tenth of it,
because a period of seconds should not be multiplied.

**Tests.** In `tests/signer/test_clocks.py`, the three whose names end in `_early`, and
`test_wrong_clock_of_a_gateway_moves_no_deadline`; `tests/deploy/test_prune_margin.py`. There is no script.

**Cost.** A refusal can be 5.7 s late if log time lags or the gateway's clock is fast. Beyond 3 s, a waiting POST gets 202 first.

## Short periods and larger lags

**Found by** a model's reading of that fix, and shown in the simulator.

**Symptom.** After a lag of 4.5 s, a retention period of 10 s erased early. After that lag and a stall of 4.5 s, a period of 20 s
erased at 15 s. Both take only one slow clock among three running signers.

**Cause.** The margin of a tenth was too small, and a round's time lags by the clock's error and the stall together.

**Fix.** Elapsed time replaces the margin where it can. A gateway remembers for an hour when it saw each second of log time, and erases
what it saw a period ago (`store/round_ages.py`). Without such a reading it adds 12 s. `prune` selects its rounds without a margin, and
waits for the age or 12 s. A margin of 12 s on every age would have made `prune --older-than 2s` skip what it must erase.

**Tests.** `test_gateway_that_saw_a_request_erases_it_at_its_age_after_any_lag` and
`test_restarted_gateway_erases_nothing_early_after_a_slow_clock_and_a_stall` in `tests/signer/test_clocks.py`; `tests/deploy/test_prune_margin.py`.

**Cost.** `prune` takes up to 12 s longer. Retention is up to 12 s late.

**Still open.** A larger lag takes three wrong clocks, or one and a gateway that receives its rounds seconds late. Once it ends, a
deadline can be early, and so can an age that no gateway's boot clock measures.

- A deadline is fixed in the `Accept`. A gateway that sees its wall clock 30 s ahead cannot tell three slow signers from its own fast clock.
  If it trusted that clock, a jump of a day would delay refusals by a day, which `test_wrong_clock_of_a_gateway_moves_no_deadline` forbids.
- In the signed rounds, a corrected lag and an outage are the same step of log time. If steps did not count toward an age, every outage
  would extend every retention period by its length.

`test_three_slow_clocks_refuse_nothing_early` and `test_restarted_gateway_erases_nothing_early_after_three_slow_clocks` are expected to fail.
