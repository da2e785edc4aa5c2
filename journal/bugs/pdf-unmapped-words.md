# A word in an unmapped font was certified as other letters

- **Found by:** an independent test of contract review, which a model ran:
  `review/pdf_unmapped_words`.
- **Symptom:** An inserted "not" was certified as "QRW", without a notice.
- **Cause:** Up to 2% of a page could be unmapped, to spare bullets.
- **Fix:** Every unmapped or private-use character is U+FFFD and gives a notice, except one symbol
  that only starts lines, which is a bullet. Codes that spell English stay, with the notice.
- **Test:** `tests/review/test_pdf_layout.py::test_one_unmapped_word_has_notice`.
- **Cost:** None measured.
