# Table values moved to another column

- **Found by:** an independent test of contract review, which a model ran:
  `review/word_empty_cells_shift`.
- **Symptom:** Word tables that gave a duty to opposite parties read the same. So did their PDFs.
- **Cause:** Empty cells were dropped.
- **Fix:** `word_tables.py` places cells on the table's grid, with spans, and writes `[empty]`
  before a value. `pdf_tables.py` finds the cells of a PDF from its rules. Open: a PDF's table
  without rules cannot be told from tabs or columns of prose
  (`test_table_value_keeps_its_column[unruled]`, expected to fail).
- **Test:** `tests/review/test_word_display.py::test_empty_cells_keep_columns`,
  `tests/review/test_pdf_layout.py::test_table_value_keeps_its_column`.
- **Cost:** Some rows hold placeholders.
