# A bilingual contract got no language warning

- **Found by:** A model that did not write the code, in an independent test of contract review.
- **Symptom:** A table with Japanese beside English, 40% of its letters, was reviewed without a warning.
- **Cause:** Language was judged by clause, and a row whose Japanese has no ASCII full stop is one clause with
  enough English words.
- **Fix:** Cells are judged separately, and letters of other scripts count as foreign wherever they stand,
  from 50 in a document. The browser does the same.
- **Tests:** `tests/review/test_language.py::test_translation_is_detected_in_the_clause_of_its_original`,
  `tests/web/test_outline.py`.
- **Scripts:** `review/bilingual_without_warning`.
- **Cost:** None.
