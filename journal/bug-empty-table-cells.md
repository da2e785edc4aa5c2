# Table values moved to another column

- **Found by:** an independent test of contract review, which a model ran:
  `review/word_empty_cells_shift`.
- **Symptom:** Word tables that gave a duty to opposite parties read the same.
- **Cause:** Empty cells were dropped.
- **Fix:** `word_tables.py` places cells on the table's grid, with spans, and writes `[empty]`
  before a value. Open: a PDF has only positions and no cells, so its rows still lose their columns
  (`test_table_value_keeps_its_column`, expected to fail).
- **Test:** `tests/review/test_word_display.py::test_empty_cells_keep_columns`.
- **Cost:** Some rows hold placeholders.
