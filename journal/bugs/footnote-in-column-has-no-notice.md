# A footnote inside a sentence had no notice

**Found by** an independent tester, a model, with `footnote_in_column_has_no_notice`.

**Symptom.** A footnote that ended a column, or preceded a footer, was certified inside a sentence without the notice.

**Cause.** The notice required that nothing follow the footnote on its page.

**Fix.** The sentence can also continue with the next line of the same page.

**Test.** `tests/review/test_pdf_page_edges.py::test_footnote_that_does_not_end_its_page_has_notice`.

**Cost.** None of 137 PDFs gains the notice.
