# Concurrent erasures waited for each other

**Found by** an independent test of the request path, which a model wrote and ran.

**Symptom.** With one gateway down, the slowest of 1,000 concurrent DELETE calls took 40 s instead of 5 s.

**Cause.** A frontend ran erasures in 256 queues, one call at a time each, and every call waited out the
lease of the gateway that was down.

**Fix.** The frontend forwards erasures at once. The main process groups those of 5 ms into shared
`Erase` entries and one wait for the leases, so its work grows little with their number.

**Test.** `test_concurrent_erasures_wait_for_a_lease_together` in `tests/gateway/test_frontend_calls.py`.
Reproduction: `requests/concurrent_deletes_queue`.

**Cost.** A single erasure takes 5 ms longer.
