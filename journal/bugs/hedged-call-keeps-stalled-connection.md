# `infer` never replaced a stalled connection

**Found by** a model's independent test of the clients, `infer_never_retries_stalled_connection`.

**Symptom.** After the pooled connections stalled, as at the restart of a NAT, `infer` timed out although
every gateway was reachable.

**Cause.** A call made one attempt at a time at each gateway, and an attempt has no timeout.

**Fix.** A gateway may be called again after 4 s, then 8 s more, and so on, within the hedge budget. The
earlier attempt continues, since it may only be queued. The new one first closes the connections that have
been idle for 4 s.

**Test.** In `tests/client/test_retries.py`, `test_call_is_repeated_when_its_attempt_at_every_gateway_stalls`
and `test_repeated_attempt_takes_no_connection_that_was_idle_during_the_stall`.

**Cost.** A call that waits long holds a few more connections.
