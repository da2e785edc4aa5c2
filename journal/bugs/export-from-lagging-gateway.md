# An export from a lagging gateway succeeded without the latest rounds

**Found by** a benchmark in overload, in which one archive was thousands of rounds behind.

**Symptom.** The export ended at round 3,034, although replies of round 6,544 had been given. The command only warned, and the library only set `is_current`.

**Cause.** A gateway that missed its barrier reported a stale head, as it does in an outage.

**Fix.** It answers 503 if rounds still arrive, because another gateway or a later call then has a current head.

**Test.** `tests/gateway/test_log_head.py`.
