# A sentence in capitals lost its category

- **Found by:** an independent test of contract review, which a model ran:
  `review/capitals_taken_for_heading`.
- **Symptom:** "SUPPLIER HAS NO LIABILITY FOR LOST PROFITS ..." was certified as a cap on liability,
  and the report said "Not identified".
- **Cause:** Up to 12 capitalized words without one of eight verbs were a heading, and the category
  of a heading was shown nowhere.
- **Fix:** Only up to four words count as a heading for a report. Even then the full text shows the
  category, and the summary links to it if no clause is a better candidate. The browser verifier
  does the same.
- **Test:** `tests/review/test_reports.py::test_category_of_possible_heading_is_never_hidden`,
  `tests/web/test_findings.py`.
- **Cost:** A longer heading can count as a provision. The accuracy figures were not measured again;
  they leave such clauses out.
