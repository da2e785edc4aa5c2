# `erase_request` reported 404, and then erased a later request

**Found by** an independent tester, a model, with `client_erasure_404_erases_later_request`. Release 0.3.0 has it too.

**Symptom.** The link to one gateway stalled. The erasure of an unused ID raised `UnknownRequestError`, the tenant submitted that ID, and
the stalled `DELETE` then erased it.

**Cause.** The client returned the first 404 of a hedged call, and hid the attempts that had failed or were unanswered.

**Fix.** After a 404 it waits for its other attempts. It succeeds if one did. It reports 404 only if each got 404 or 429, or never had a connection,
and otherwise raises `UnavailableError`, which says to submit nothing under that ID.

**Test.** `tests/client/test_erasure.py`.

**Cost.** Such a 404 comes up to 3 s later, and becomes `UnavailableError` after a gateway's failure. A bound ID is not affected.
