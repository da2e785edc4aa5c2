# `infer_many` gave up early, or never left a stalled connection

**Found by** models' independent tests of the clients: `clients/bulk_no_failover_after_backoff`,
`clients/bulk_stops_before_deadline`, `clients/bulk_fails_on_slow_link`,
`clients/bulk_ignores_stalled_connection` and `bulk_fails_on_two_separate_restarts`.

**Symptom.** A job failed at the first restart after 10 s of 429s, at the second of two restarts, 10 s into an
outage, and at a round-trip time of 0.5 s. On a stalled connection it waited 610 s.

**Cause.** Retries ended 10 s after a chunk's first failure, however it spent that time. The readiness probe
had a fixed timeout of 0.4 s, and says nothing about the call's own connection.

**Fix.** A chunk has one timeout: its deadline plus `retry_timeout_s`, from its start or its last result. A
probe may take four times as long as the gateway's last successful one. After 4 s of silence, one item is
submitted again on another connection. If that gets an outcome and the call stays silent for 4 s more, the
call is abandoned. These times double with each stall, so a slow transfer completes. Heartbeat lines would be
simpler, but released clients reject them.

**Test.** The `test_chunk_*` and `test_queued_chunk_*` tests of `tests/client/test_retries.py`.

**Scripts.** `clients/bulk_no_failover_after_backoff` started a gateway that was still draining, which does
nothing. It passes in a copy that first waits for the exit, with the same check.

**Cost.** With a wrong URL, `infer_many` logs the error after 2 s but raises it only after the deadline. A
silent chunk repeats one request at most every 4 s. A stalled connection costs about 8 s.
