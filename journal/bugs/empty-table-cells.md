# Table values moved to another column

- **Found by:** an independent test of contract review, which a model ran:
  `review/word_empty_cells_shift`.
- **Symptom:** Word tables that gave a duty to opposite parties read the same. So did their PDFs.
- **Cause:** Empty cells were dropped.
- **Fix:** `word_tables.py` places cells on the table's grid, with spans, and writes `[empty]`
  before a value. `pdf_tables.py` finds the cells of a PDF from its rules. Without rules,
  `pdf_cells.py` finds rows from wide gaps and the stored order, and `pdf_columns.py` takes the columns
  from a row of at least three short cells that are no list labels, form labels or sentences. A value under
  no header gives a notice. A first version merged adjacent tables, so a row after a caption or a
  larger gap must be aligned with the columns.
- **Test:** `tests/review/test_word_display.py::test_empty_cells_keep_columns`,
  `tests/review/test_pdf_layout.py::test_table_value_keeps_its_column`, and
  `tests/review/test_pdf_tables.py`, which has seeded tables.
- **Cost:** Some rows hold placeholders.
- **Limit:** Without rules, two columns, or a row with a single cell, look like indented text and get none
  (`tests/review/test_ambiguous_content.py::test_only_cell_of_a_row_without_rules_keeps_its_column_or_has_notice`, expected to fail).

The later fixes to footers, tables, Word's layout and damaged PDFs were compared on 38 files: contracts as text, as .docx and as
PDFs of LibreOffice, Chromium and Cairo, with tables, columns, footers, forms and signatures, and two manuals set by TeX. They gave
7 notices and no failure before, and 6 notices and no failure after.
