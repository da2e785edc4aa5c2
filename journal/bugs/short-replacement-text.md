# A short invisible ActualText replaced visible words

- **Found by:** an independent test, which a model ran with its script `pdf_short_actual_text`.
- **Symptom:** "shall not" was certified as "may", and a sentence vanished, without a notice.
- **Cause:** Every ActualText of up to 8 bytes counted as a ligature.
- **Fix:** It stays only on one narrow text object, and only if it spells a ligature or characters
  outside Latin-1.
- **Test:** `test_only_legible_text_is_read[short replacement text]` in
  `tests/review/test_pdf_files.py`.
- **Cost:** None measured.
