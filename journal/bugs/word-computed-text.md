# Word showed other text than was certified

- **Found by:** an independent test of contract review, which a model ran:
  `review/word_bound_control_stale`, `review/word_fields_without_result`.
- **Symptom:** A bound content control showed Delaware, and Ohio was certified. A fraction field
  vanished, so 1 1/2% became 1%.
- **Cause:** Only stored runs were read, but Word computes bound controls and some fields when it
  opens a file.
- **Fix:** `word_fields.py` evaluates bindings, and symbol, fraction and button fields. Another
  printing field without a result becomes `[field]`, with a notice. An unknown kind of drawing has a
  notice too.
- **Test:** `tests/review/test_word_display.py`.
- **Cost:** Numbers of AUTONUM and LISTNUM fields are noticed and not computed.
