# Dropped and merged records shifted every later reply

**Found by** models' independent tests of the clients and of review, `clients/csv_empty_text_shifts_replies`,
`clients/tsv_open_quote_merges_records` and `review/model_run_input_lines`.

**Symptom.** Four CSV records gave three replies and exit status 0. In a TSV file, three records between two
quotation marks became one text. An encoding error named no line.

**Cause.** The reader skipped every row without content, and read every TSV file as a quoted one.

**Fix.** An empty row that precedes another record is a record, except among training examples, whose position
means nothing. In a TSV file, a quoted cell of several lines is an error if each line has a full row's tabs
and the cell has no doubled quotation mark. A file of one column has no such evidence, and is read as quoted:
the unquoted texts `"a` and `b"` have the same bytes as Python's `csv` module writes for one text of two lines
(`test_single_column_is_read_as_a_quoting_writer_means_it`). A mark that nothing closes is an error.

**Test.** In `tests/model/test_datasets.py`, `test_empty_row_before_another_record_keeps_its_index` and
`test_read_records_names_file_line_and_cause`.

**Cost.** `infer --file` rejects an empty row between records, and the rare quoted TSV cell whose lines all
look like rows.
