# A GET bound a waiting POST

**Found by** an independent test of the request path, which a model ran.

**Symptom.** A `GET` at the gateway of a waiting `POST` gave 202 instead of 404, and a disconnect then no longer
freed the ID.

**Cause.** Every read of an unbound request joined that request's callers. By the same path, a retry that a light
gateway forwarded got the 429 of its source's own request, whatever became of the light gateway's. A model found
that by reading.

**Fix.** Only this gateway's submissions wait for an unbound request. Other reads go to the store.

**Tests.** `test_read_does_not_bind_a_waiting_request` in `tests/gateway/test_binding.py`, and
`test_light_gateways_retry_does_not_get_the_429_of_its_sources_request` in `tests/gateway/test_admission.py`.
An earlier test asserted that a `GET` binds, against the manual. It now asserts that of a `respond-async` retry.

**Script.** `requests/get_binds_waiting_post`.

**Cost.** None.
