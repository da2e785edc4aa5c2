# A PDF table's row that crossed a page got "[empty]" inside its sentence

**Found by** an independent tester, a model, with `v3/pdf_row_across_pages_gets_empty`.

**Cause.** Cells are marked per page, so those that ended on the previous page counted as empty. It is a regression since 0.3.0.

**Fix.** No marker precedes a page's first word if that is lowercase.

**Test.** `tests/review/test_pdf_layout.py::test_row_that_continues_on_a_page_has_no_empty_cells`.

**Cost.** A page's first value loses its column if it is lowercase.

**Open.** A continuation that starts with a capital (the test's second case, expected to fail) or follows a header still gets the
markers. So does a vertically merged cell in Word.
