# A restarted light gateway bills the retry of a pending request again (open)

**Found by** an independent tester, a model, with `v2/light_restart_bills_retries`.

**Symptom.** 200 pending requests, retried after a clean restart, counted as 400.

**Cause.** The source reports a light gateway's repeated `Accept` as binding, and the keys that filter such repeats are only in
memory.

**Open.** No fix was tried. The feed would have to tell a first binding from a repeated one.

**Test.** `tests/gateway/test_usage.py::test_retry_at_a_restarted_light_gateway_counts_once`, expected to fail.
