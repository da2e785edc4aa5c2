# "30", "60" and "90" days were dropped as line numbers

**Found by** an independent tester, a model, with `pdf_values_dropped_as_line_numbers`.

**Symptom.** The first column of a schedule vanished from a PDF's clauses, without a notice.

**Cause.** The fix for line numbers removed any evenly rising numbers at the left, if lowercase prose followed them.

**Fix.** That rule is undone: a number that is stored with its line stays. A block of numbers is removed only if it is stored
before or after the page's whole body and rises by at most one per line's height. The file then gets one notice.

**Test.** `tests/review/test_pdf_margins.py::test_evenly_rising_values_are_kept`.

**Cost.** Some line numbers stay in their sentences, as in 0.3.0.
