# A table's rows were moved as footnotes

**Found by** an independent tester, a model, with `pdf_table_taken_for_footnote`. No release had it.

**Symptom.** After "500 m²", the rows from number 2 of a table in small type followed the body, and were cited as its last section.

**Cause.** Any superscript counted as a mark, and any smaller line with its number as a footnote.

**Fix.** Such lines stay in place, with a notice.

**Test.** `tests/review/test_pdf_margins.py::test_small_rows_after_an_exponent_stay_in_place`.

**Cost.** footnote-in-sentence.md is open again, and such a table gets the notice too.
