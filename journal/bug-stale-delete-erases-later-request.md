# A DELETE that had returned 404 erased a later request

**Found by** an independent tester, a model, with the script `stale_delete_erases_later_request`.

**Symptom.** A light gateway's link to its source lost packets for a second. A `DELETE` of an unused ID got 404. The tenant
submitted that ID and got an answer. Once the link had recovered, the ID answered 410 for good.

**Cause.** The light gateway repeated the erasure at its new source, and returned that result. TCP delivered the first copy later.

**Fix.** A repeated erasure that fails gets 503, which leaves its effect unknown. One that succeeds has bound the ID, so its first
copy is harmless. Closing the former connection would not recall a copy that has already arrived.

**Test.** `tests/gateway/test_light_calls.py::test_repeated_erasure_does_not_report_an_unused_id`.

**Cost.** A `DELETE` of an unused ID gets 503 during a change of the source. A client that retries it can get 404 while the first
copy is still in flight, as after any timeout. Only an erasure that always binds its ID would close that.
