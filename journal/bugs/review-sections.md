# Findings cited an earlier section

- **Found by:** A model that did not write the code, in an independent test of contract review.
- **Symptom:** Clauses under "3 Governing law", "III. GOVERNING LAW" or "§ 2 Governing Law" cited the section
  before. After a list of exhibits, every later clause cited the last exhibit. For full-width digits, the
  report and the browser cited different sections.
- **Cause:** Only the forms on which clauses are split counted as section numbers, and any exhibit's title
  started an exhibit. JavaScript's `\d` is ASCII, and Python's is not.
- **Fix:** Both implementations read the three forms. A bare number counts only in sequence; a doubtful one
  empties the section, so the report cites the clause's number. Exhibits are a list if the body's numbering
  continues after them. The splitter keeps its forms, so stored bundles still match their files. The sections
  of the three sample contracts did not change. A list of exhibits after the last numbered section still
  counts as exhibits.
- **Tests:** `tests/review/test_sections.py::test_clause_never_cites_an_earlier_section`, and
  `tests/web/test_outline.py`, which compares both implementations on 1,000 generated documents.
- **Scripts:** `review/sections_without_full_stop`, `review/sections_after_exhibit_list`,
  `review/browser_sections_differ`.
- **Cost:** A report that is rebuilt from a stored bundle can cite other sections than before. After a gap in
  bare numbers, clauses have no section until the next subsection's number.
