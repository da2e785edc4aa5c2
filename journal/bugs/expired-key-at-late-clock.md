# A gateway with a late clock accepted an expired key

**Found by** a model that tested tenants and had not written the code.

**Symptom.** With its clock 30 minutes behind, a ready gateway served and erased requests for a key
that had expired.

**Cause.** Frontends compared the expiry with the wall clock alone.

**Fix.** Each extension of a frontend's lease carries log time. A key ends once either time passes its
expiry, because log time can lag too.

**Test.** `tests/gateway/test_key_expiry.py`. **Script:** `tenants/expired_key_at_late_clock`.

**Cost.** None. A gateway whose clock is ahead still rejects a key early.
