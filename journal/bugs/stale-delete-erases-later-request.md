# A DELETE that had returned 404 erased a later request

**Found by** an independent tester, a model, with the script `stale_delete_erases_later_request`.

**Symptom.** A light gateway's link to its source lost packets for a second. A `DELETE` of an unused ID got 404. The tenant
submitted that ID and got an answer. Once the link had recovered, the ID answered 410 for good.

**Cause.** The light gateway repeated the erasure at its new source, and returned that result. TCP delivered the first copy later.

**Fix.** A repeated erasure that fails gets 503, which leaves its effect unknown. One that succeeds has bound the ID, so its first
copy is harmless. Closing the former connection would not recall a copy that has already arrived.

**Test.** `tests/gateway/test_light_calls.py::test_repeated_erasure_does_not_report_an_unused_id`.

**Cost.** A `DELETE` of an unused ID gets 503 during a change of the source.

## After a 503

**Found by** a model's reading of that fix, and shown with the script `failed_delete_erases_later_request`.

**Symptom.** A `DELETE` got 503 while a gateway's main process was paused. The tenant submitted that ID at another gateway, and got an
answer. When the process resumed, the ID answered 410. Release 0.3.0 does the same.

**Cause.** The erasure was one call, which erased whatever had the ID when it was performed.

**Fix.** The frontend makes two calls. The first finds the ID bound or free, or binds a tombstone, and erases only a tombstone. The second
erases the request, and is sent only if the first has reported it. An ID is bound once, so a late second call erases only what was bound
before the response. A source of 0.3.0 ignores the new field and erases with the first call, as before.

**Tests.** `tests/gateway/test_delayed_erasures.py`. The script exits 1 at 0.3.0, and 0 now.

**Cost.** The `DELETE` of a bound ID takes one more barrier.

**Limits.** A late first call can still bind a tombstone, so that a submission gets 410 instead of an acknowledgement. A `DELETE` without
a response can arrive at any time, and no gateway can tell it from a new one. Neither breaks a promise: the call's effect was reported as unknown.

**Still open.** Through a source of 0.3.0, a `DELETE` that got 503 can erase a later request, because that release has only the one call.
`test_deletion_that_got_503_from_an_earlier_source_erases_no_later_request` patches that behavior in, and is expected to fail.
