# Requests were bound while log time was stale

**Found by** two models that tested storage and tenants and had not written them.

**Symptom.** After an outage, with three signers of which one had a wrong clock, gateways were ready
while log time lagged by the outage. When it jumped, a request was refused after 2 s of its 40, and
another was erased at an age of 3 s of its 60.

**Cause.** Readings from before the outage confirmed a slow clock, which counts as log time. And a
gateway took signed rounds as proof of clock readings, although an unconfirmed signer signs.

**Fix.** `ledger/freshness.py` counts only readings that arrive after the replica has reached the end
of the log. Only those confirm a clock. A gateway is current once log time has reached a threshold of
them, and until log time stands still for 5 s. Pruning by age read the same stale times, and is
covered too.

Counting three new readings is not enough: if the signers stopped in turn, the first new one moves log
time to an old reading, and lapses.

**Test.** `test_readings_from_before_an_outage_confirm_no_slow_clock` and
`test_gateway_binds_nothing_while_log_time_is_stale` in `tests/signer/test_clocks.py`.
**Scripts:** `storage/slow_clock_refuses_early`, `tenants/retention_erases_new_request`. Both ran
as copies with unchanged checks. Three restarted signers no longer sign alone, so the copies also start
a fourth with a wrong clock. The second script waits for an answer while log time is stale, so its copy
starts the other signers after 20 s without one.

**Cost.** With fewer than three confirmed clocks, gateways answer 503 although rounds are signed. A
signer appends no readings until it has caught up.
