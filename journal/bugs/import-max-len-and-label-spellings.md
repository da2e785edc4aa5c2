# Import ignored `max_len`, and training accepted two spellings of a label

**Found by** a model's independent test of review, `review/import_ignores_max_len` and
`review/train_label_spellings`.

**Symptom.** An imported model embedded texts that its library truncates. "non-compete" and "noncompete"
became two labels.

**Cause.** Only the newer name `model_max_length` was read. A label's separators were unified, but not
removed.

**Fix.** `max_len` applies if `model_max_length` is absent. Separators count only between digits.

**Test.** The `max_len` cases of `tests/model/test_import_options.py`, and
`tests/model/test_datasets.py::test_collect_labels_names_conflicting_spellings`.

**Cost.** Importing such a checkpoint again gives another model ID.
