# A light gateway dropped the retry of a disconnected request

**Found by** an independent test of the request path, which a model wrote and ran.

**Symptom.** With no fault, a retry was acknowledged, never executed, and refused. A waiting retry got
429 after 36 s.

**Cause.** The batch of a cancelled request still lists its key in the `Settle`, which has no effect on
an unbound key. The light gateway took every key of a `Settle` as finished, and so removed the retry.

**Fix.** Only outcomes finish requests. The source adds those keys of a `Settle` that have an outcome in its
ledger to the round's finished keys, so a source that has just started reports them too.

**Test.** `test_settlement_of_a_cancelled_request_does_not_finish_its_retry` in
`tests/gateway/test_light.py`. Reproductions: `requests/light_retry_is_dropped` and
`requests/light_retry_stalls`.

**Cost.** No format changes. A source of 0.3.0 that has just started omits those keys, and an upgraded light
gateway then executes such a request again until its deadline. Upgrading ledger gateways first avoids that.
