# A PDF table's row that crossed a page got "[empty]" inside its sentence

**Found by** an independent tester, a model, with `pdf_row_across_pages_gets_empty`.

**Cause.** Cells are marked per page, so those that ended on the previous page counted as empty. It is a regression since 0.3.0.

A vertically merged cell in Word read "[empty]" too (also found by `word_merged_cell_reads_empty`).

**Fix.** A first fix only spared a page's first word if it was lowercase, which missed capitals and pages with a header. Now a
page's first row continues the previous page's last if that row's last cell breaks off: its next word is lowercase or would not have
fitted, or it ends with a comma, a colon or a function word. Text in any other column
starts a new row (first-row-changes-party.md). A repeated header above a continued row is read once. Word's merged cell
reads "[as above]".

**Tests.** `tests/review/test_pdf_layout.py::test_row_that_continues_on_a_page_has_no_empty_cells`,
`tests/review/test_pdf_tables.py` and `tests/review/test_word_display.py::test_vertically_merged_cell_is_not_empty`. The first
one's font now has WinAnsiEncoding: in the standard encoding its apostrophe is a right quotation mark, so it could not pass.

**Cost.** A row that crosses a page between two sentences has placeholders before the second.
