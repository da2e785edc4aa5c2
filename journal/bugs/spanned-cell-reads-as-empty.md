# A horizontally merged Word cell read as empty

**Found by** an independent tester, a model, with `word_merged_cell_reads_as_empty`.

**Symptom.** "Liable" across two columns read "Liable | [empty]", and a price under a merged header was sent. No release had it.

**Cause.** A row recorded only each cell's first column.

**Fix.** A spanned column is `[as left]`, and belongs to the price column on its left. So does the column after a last header that names a price.

**Test.** `tests/review/test_word_display.py::test_spanned_column_is_not_empty` and `test_redaction.py::test_price_under_a_merged_header_is_replaced`.

**Cost.** A new placeholder in clauses.

**Open.** A row ends at its last text, so merged cells after it are not marked. Markers there would follow every heading and paragraph of a contract that is laid out
as a table, and hide its bare section numbers. `test_span_of_the_last_value_is_marked` is expected to fail.

So the third price under a last header that spans three columns is sent (`price_under_wide_merged_header_is_sent`). Assuming a wider span would remove more of an adjacent table.
`test_third_price_under_a_merged_last_header_is_replaced` is expected to fail.
