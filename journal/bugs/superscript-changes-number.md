# A footnote mark became a digit of a number

- **Found by:** an independent test of contract review, which a model ran:
  `review/superscript_changes_number`.
- **Symptom:** "$50,000" with a mark was certified as "$50,0001", an exponent as "106", and a mark
  after a full stop joined two sentences.
- **Cause:** Both extractors ignored the baseline.
- **Fix:** Raised digits become Unicode superscripts, and raised letters other than ordinal suffixes
  follow a caret. A sentence and a redacted value can end before a mark.
- **Test:** `test_superscript_does_not_continue_number_or_sentence` in
  `tests/review/test_pdf_layout.py`, and `tests/review/test_word_display.py`.
- **Cost:** None measured.
- **Second fix:** A model's test (`word_raised_text_changes_number`) showed that LibreOffice can save a
  superscript as a raised run in a smaller font. That counts too (`test_computed_text_is_read_or_recorded`).
