# An erasure's second cutoff overtook the appends that its first had started

**Found by** an independent tester, a model, with `erase_misses_waiting_requests_of_light_gateway`.

**Symptom.** A tenant had 1,000 large requests waiting at a light gateway. After `admin erase` had returned, 145 of them were
stored, and nothing erased them later.

**Cause.** The gateway confirmed the first cutoff as soon as it had queued their `Accept` entries. The command took the second
cutoff before they were durable. Likewise, a gateway that did not confirm could begin an append as its lease ended.

**Fix.** A gateway confirms no round while an append that began before a cutoff may still take effect. One that has timed
out counts for 5 s more. Without every confirmation, the command also waits for the lifetime of a write.

**Tests.** `tests/gateway/test_erasure_confirmation.py` and `tests/deploy/test_tenant_erasure.py`.

**Cost.** `admin erase` takes 4 s longer if a gateway is down or its URL is missing. A gateway of 0.3.0 still confirms early
(`tests/compatibility/test_mixed_releases.py::test_earlier_gateway_confirms_an_erasure_only_after_its_appends`, expected to fail).
