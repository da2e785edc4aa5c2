# Unused tokens added to a later burst

**Found by** an independent test of the request path, which a model ran.

**Symptom.** After concurrent retries, a burst reached 130 to 148% of the rate limit.

**Cause.** A gateway leased a token for every waiting submission, and kept those that retries and cancelled calls
did not take. The shared bucket refilled regardless.

**Fix.** A lease counts distinct requests. Once none of the tenant's submissions waits, the gateway returns
what it holds beyond its reserve.

**Test.** `test_unused_tokens_are_returned` in `tests/gateway/test_admission.py`.

**Script.** `requests/rate_limit_burst`.

**Cost.** One more write of the shared record after a lease that was not used up.
