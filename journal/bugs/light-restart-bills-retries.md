# A restarted light gateway billed the retry of a pending request again

**Found by** an independent tester, a model, with `light_restart_bills_retries`.

**Symptom.** 200 pending requests, retried after a clean restart, counted as 400.

**Cause.** The source reports a light gateway's repeated `Accept` as binding, and the keys that filtered such repeats were only in
memory.

**Fix.** A light gateway no longer counts. Its source [derives the totals from the ledger](usage-miscounts.md).

**Test.** `tests/gateway/test_usage.py::test_retry_at_a_restarted_light_gateway_counts_once`.

**Cost.** A light gateway publishes nothing while its source runs 0.3.0. Its entries are counted after that one's upgrade.
