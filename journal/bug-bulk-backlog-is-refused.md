# A bulk backlog with a short deadline gets refusals instead of 429 (open)

**Found by** an independent tester, a model, with `v2/bulk_backlog_is_refused`.

**Symptom.** On two cores, over 5% of 6,000 clauses with a deadline of 1.5 s were refused, which uses up their IDs. Release 0.3.0
certified all. The default deadline is not affected.

**Cause.** Bulk items are now bound on arrival, so that a disconnect or an erasure cannot miss them. Only unbound items can be
shed, and the admission of a whole call does not foresee the backlog.

**Open.** No fix was tried. The binding stays, because dropped items and incomplete erasures were worse.

**Test.** `tests/gateway/test_admission.py::test_bulk_items_beyond_the_capacity_get_429_instead_of_refusals`, expected to fail.
