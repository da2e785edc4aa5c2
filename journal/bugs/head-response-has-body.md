# HEAD on two routes sent a body

**Found by** an independent tester's script, which a model wrote and ran.

**Symptom.** After `HEAD /v1/operator/tenants`, the connection's next call read that body as its response.

**Cause.** `send_body` wrote whatever the method, and aiohttp omits the body only of a complete response.

**Fix.** It ends after the head.

**Test.** `test_head_response_has_no_body` in `tests/api/test_tenants.py`.

**Cost.** None.
