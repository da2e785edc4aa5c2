# Under a flood, some bulk items got neither an answer nor 429

**Found by** the measurements in [frontends](../frontends.md), which a model ran: 0.1% of the items with 1 s deadlines.

**Cause.** The flood was not repeated, but the simulator shows one way. 3 s after the deadline, a frontend asks for the
present state. That read overtook a submission that was still queued, found no binding, and gave 503.

**Fix.** Such a read replaces the read inside the queued submission, which then gets 429.

Bulk requests also once got no capacity for 45 s. That did not repeat. One possible cause is gone: the mark of an
overloaded backlog expired only while the gateway had an unbound request.

**Test.** `test_bulk_items_that_outwait_their_deadline_before_admission_get_429` in `tests/gateway/test_admission.py`.
There is no script.

**Cost.** None.
