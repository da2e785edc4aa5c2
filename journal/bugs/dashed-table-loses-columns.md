# A PDF table with dashed borders lost its columns

**Found by** an independent tester, a model, with `pdf_dashed_table_loses_columns`.

**Symptom.** Two tables that gave a duty to opposite parties read the same, without a notice.

**Cause.** Chromium draws each dash or dot as a shape, which was too short for a rule. The columns were too close for a table without rules.

**Fix.** Three or more dashes in a row form a rule.

**Test.** `tests/review/test_pdf_tables.py::test_borders_of_separate_dashes_enclose_cells`.

**Cost.** None measured. None of 137 PDFs changes.

**Open.** Without vertical rules, texts less than 0.7 em apart are not told from the words of a line, since the spaces of monospaced or justified text are as wide.
Such a table gets neither `[empty]` nor a notice. `test_close_columns_without_rules_keep_their_values_or_have_notice` is expected to fail.
