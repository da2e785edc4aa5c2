# A PDF table without rules put values in the wrong column

**Found by** an independent tester, a model, with `pdf_unruled_table_misplaces_values`, also with `--centered` and `--subheading`.

**Symptom.** "Free of charge" across Years 1 to 3 read as Year 2 only. A row beside a wrapped label or after a subheading lost
its "[empty]", and an indented list after a table gained one. Placeholders joined a row to the next section. There was no notice.

**Cause.** Each uncertain row was decided silently, and placeholders counted toward a line's width.

**Fix.** These rows get the notice about a table's columns, and no placeholders. A spanning value is drawn exactly like one in the
middle column, so no rule can tell them apart. Placeholders have no width.

**Tests.** In `tests/review/test_pdf_tables.py`: `test_centered_value_that_can_span_columns_has_notice`,
`test_uncertain_row_has_notice_instead_of_placeholders` and `test_placeholders_do_not_join_a_row_to_the_next_line`.

**Cost.** A centered value between two empty cells loses its placeholders even if it spans nothing, and the test of generated tables
now expects the notice there. The 38 files of empty-table-cells.md give 9 notices instead of 6.

**Second fix.** A table also ended without a notice at a large gap, at an unaligned row after a subheading, and at a value that reaches
under two headers. Only the row directly after the break can now resume it, and rows with empty cells then get the notice. The tests are
`test_row_after_a_large_gap_keeps_its_column_or_has_notice`, `test_unaligned_row_after_a_subheading_keeps_its_columns_or_has_notice` and
`test_right_aligned_value_that_reaches_another_column_has_notice`. Keeping the columns for any later aligned row had given false notices in 13 of
28 contracts in justified prose, whose words pass for a header. So the header's cells must be far apart, and none in lowercase.

Of 137 PDFs, 68 of them contracts of CUAD printed as prose or as fixed-width text, 9 gained one notice each. All 9 are among those 68, and most are at
addresses, signatures or tables whose lines CUAD has run together.

**Open,** each with a test that is expected to fail:

- A right-aligned value that spans columns and fits into the last has the position of that column's value. A row's only value after two or more empty cells now gets
  a notice instead of placeholders (`test_right_aligned_value_that_can_span_all_columns_has_notice`). That adds 2 false notices to 137 PDFs, both in generated tables, and
  `test_each_value_of_a_generated_table_keeps_its_column` expects it. After one empty cell, most tables of amounts would get one
  (`test_right_aligned_value_that_spans_two_columns_has_no_placeholder`).
- An unaligned row of new words after a subheading looks like a signature block or the next table's header
  (`test_unaligned_row_of_new_words_after_a_subheading_keeps_its_column_or_has_notice`).
