# A bulk backlog with a short deadline got refusals instead of 429

**Found by** an independent tester, a model, with `infer_many_fails_on_own_backlog`.

**Symptom.** On two cores, two runs of 6,000 clauses with a deadline of 2 s had 250 and 1,015 refusals, which use up their IDs.
Release 0.3.0 had none. With 1.5 s, `infer_many` failed, because one chunk got only 429 until its own timeout.

**Cause.** Bulk items had become bound on arrival, so that a disconnect or an erasure cannot miss them. Only unbound items can be
shed, and the admission of a whole call does not foresee the backlog.

**Fix.** Each item is bound on arrival only while the backlog before it is certain to drain in time. The others are queued unbound,
as in 0.3.0, and can be shed. Unlike then, a disconnect or an erasure binds them. The bound items of a call run first: without that order,
54 of the test's 1,000 were still refused. Rejecting the excess at once would keep every admitted item bound, but the limit is so
cautious that an idle network would answer 429 for work that it can do.

**Tests.** In `tests/gateway/test_admission.py`: `test_bulk_items_beyond_the_capacity_get_429_instead_of_refusals` and
`test_disconnect_binds_the_bulk_items_behind_a_backlog`.

**Runs.** The script ran once per cell, on two cores that the whole cluster shared. The counts are refusals, resubmissions included.

| Deadline | 0.3.0 | Fixed | Also counting running batches as backlog (dropped) |
| --- | --- | --- | --- |
| 2 s | 463 | 369 | 517 |
| 1.5 s | 3,809, and `infer_many` failed | 4,099; 47 texts had no answer | 3,312; 177 had none |

So the script still exits with 1 at 1.5 s on such cores, as it does with 0.3.0.

**Cost.** While its call waits, a `GET` of such an item gives 404, and a crash of its gateway drops it. It was not acknowledged.

**Fix of the failure.** After a 429, a chunk's timeout counts from the last result of any chunk of its job
(`tests/client/test_retries.py::test_chunk_retries_a_429_while_other_chunks_get_results`).
