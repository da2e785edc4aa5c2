# Overlapping exports could leave a short page for good

**Found by** an independent tester, a model, by reading. The test reproduces it; it has no script.

**Symptom.** The export was truncated in its middle, and no later export repaired it.

**Cause.** An export of an earlier head wrote its partial last page over the complete one of another export. If the other
wrote the manifest last, later exports skipped that page.

**Fix.** An export holds a lock on its directory.

**Test.** `test_overlapping_exports_leave_no_short_page` in `tests/client/test_export.py`.

**Cost.** A second export waits. One that reaches no gateway leaves an empty directory.
