# A PDF table without rules put values in the wrong column

**Found by** an independent tester, a model, with `v6/pdf_unruled_table_misplaces_values`, also with `--centered` and `--subheading`.

**Symptom.** "Free of charge" across Years 1 to 3 read as Year 2 only. A row beside a wrapped label or after a subheading lost
its "[empty]", and an indented list after a table gained one. Placeholders joined a row to the next section. There was no notice.

**Cause.** Each uncertain row was decided silently, and placeholders counted toward a line's width.

**Fix.** These rows get the notice about a table's columns, and no placeholders. A spanning value is drawn exactly like one in the
middle column, so no rule can tell them apart. Placeholders have no width.

**Tests.** In `tests/review/test_pdf_tables.py`: `test_centered_value_that_can_span_columns_has_notice`,
`test_uncertain_row_has_notice_instead_of_placeholders` and `test_placeholders_do_not_join_a_row_to_the_next_line`.

**Cost.** A centered value between two empty cells loses its placeholders even if it spans nothing, and the test of generated tables
now expects the notice there. The 38 files of bug-empty-table-cells.md give 9 notices instead of 6.

**Open.** A table ends without a notice at a large gap (`test_row_after_a_large_gap_keeps_its_column_or_has_notice`, expected to
fail). Keeping its columns for later aligned rows gave false notices in 13 of 28 contracts in justified prose.
