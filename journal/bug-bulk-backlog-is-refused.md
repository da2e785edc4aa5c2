# A bulk backlog with a short deadline gets refusals instead of 429 (open)

**Found by** an independent tester, a model, with `v2/infer_many_fails_on_own_backlog`.

**Symptom.** On two cores, two runs of 6,000 clauses with a deadline of 2 s had 250 and 1,015 refusals, which use up their IDs.
Release 0.3.0 had none. With 1.5 s, `infer_many` failed, because one chunk got only 429 until its own timeout.

**Cause.** Bulk items are now bound on arrival, so that a disconnect or an erasure cannot miss them. Only unbound items can be
shed, and the admission of a whole call does not foresee the backlog.

**Open.** The refusals remain. The binding stays, because dropped items and incomplete erasures were worse.

**Test.** `tests/gateway/test_admission.py::test_bulk_items_beyond_the_capacity_get_429_instead_of_refusals`, expected to fail.

**Fix of the failure.** After a 429, a chunk's timeout counts from the last result of any chunk of its job
(`tests/client/test_retries.py::test_chunk_retries_a_429_while_other_chunks_get_results`).
