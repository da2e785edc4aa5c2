# A table's row after a subheading was taken for a header

**Found by** an independent tester, a model, with `pdf_row_after_subheading_becomes_header`.

**Symptom.** In a PDF's table without rules, the values after a subheading stood under the wrong column, with no notice.

**Cause.** A row with an empty cell looked like the header of a new table with fewer columns.

**Fix.** After a subheading, a row that is aligned with the table's columns starts a new table only if it names as many columns.
Otherwise it belongs to the interrupted table, whose rows get a notice instead of placeholders.

**Test.** `tests/review/test_pdf_tables.py::test_incomplete_row_after_a_subheading_is_no_header`.

**Cost.** A new table with fewer columns, all aligned with those of the previous one and one heading below it, can get a notice too.
A row of new words that is not aligned with the columns can still count as a header
(`test_unaligned_row_of_new_words_after_a_subheading_keeps_its_column_or_has_notice`, expected to fail).
