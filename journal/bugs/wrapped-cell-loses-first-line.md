# "Not permitted" in a table was certified as "permitted"

**Found by** an independent tester, a model, with `pdf_wrapped_cells_lose_not`.

**Symptom.** The first lines of wrapped cells moved after the body, without a notice.

**Cause.** A line that recurred between lowercase words counted as an earlier layout's footer, however close its occurrences were.

**Fix.** Most occurrences must be 1,000 characters apart. A single word such as "Not", or a number such as "12", stays at any distance.

**Test.** `tests/review/test_office_files.py::test_first_line_of_a_wrapped_cell_is_no_footer`. The older test of repeated prose had its footers 70 characters apart, and now has pages between them.

**Cost.** A converted footer that is only such a word or number stays inside sentences.

**Open.** Another line, such as "Data" or "No Data", still moves if it starts five cells that are a page apart throughout the document. The text of a converted footer has exactly that form.
`test_first_line_of_cells_a_page_apart_is_no_footer` is expected to fail.
