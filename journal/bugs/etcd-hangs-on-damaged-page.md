# A damaged page length made etcd hang at its start

**Found by** an independent tester, a model, as a lead. Another model reproduced it with real members. It has no script.

**Symptom.** With a high bit flipped in the overflow counts of its database's pages, a member logged nothing and never
returned. After 20 s its etcd had 640 MB, and was still growing. With lower bits, the member returned.

**Cause.** At its start, bbolt puts every page that a count claims into a map, without a bound.

**Fix.** Before a start, the member walks the pages in use, and rejoins if one extends beyond the last page. Any other
anomaly is left to etcd. A timeout would take a slow disk for a damaged one, and a scan of all pages would take a
gateway's record for a page header.

**Test.** `tests/log/test_admission.py::test_member_with_damaged_overflow_counts_rejoins`. Its first version damaged only
some pages, and another model showed that it passed without the fix, because etcd then panics.

**Cost.** One more read of each page's header at a start, which was not measured. The check knows only version 2 of bbolt's format.
