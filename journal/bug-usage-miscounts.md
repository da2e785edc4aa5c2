# Usage counted retries, and omitted slow appends

**Found by** independent tests of the request path and of tenants, which models ran. The manual admitted the loss in a crash.

**Symptom.** An ID that was sent to three gateways counted three times. Requests whose append took over 2 s never counted.

**Cause.** A gateway counted each newly bound key that its executor held, whichever entry had bound it. The executor
drops a request whose append is not confirmed, and a catch-up was skipped.

**Fix.** A gateway remembers the tenants and sizes of each `Accept` that it appends, and counts the keys that this
entry binds, in one class for ledger and light gateways. Before it publishes, a ledger gateway looks up the entries that
no round has shown, which covers a catch-up.

**Still open.** A crash loses the counts of up to 10 s, and a light gateway loses those of rounds that no source replays.
Recounting from the log needs each text's size, which is only in the payload, and an erasure removes that. It would have
to be kept in the payload's preamble, which earlier releases must decode. That was not tried.

**Tests.** `tests/gateway/test_usage.py`, whose `test_crash_loses_no_count` is expected to fail.

**Scripts.** `requests/usage_counts_concurrent_retries`, `tenants/usage_omits_delayed_requests`.

**Cost.** A tuple per request until its entry appears, and its key until its outcome. No format changes.
