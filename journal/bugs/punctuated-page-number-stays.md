# Page numbers such as "2." stayed inside sentences

**Found by** an independent tester, a model, with `page_number_with_full_stop_stays`.

**Symptom.** A clause read "within 1. thirty days", and a finding cited § 2.

**Cause.** Such a line always counted as a section's number.

**Attempt.** "2." and "(2)" were dropped from a PDF's margins if most pages, and at least three, had their own number there. That also dropped section numbers
(section-number-taken-for-page-number.md), and was undone.

**Open.** In `tests/review/test_pdf_page_edges.py`, `test_punctuated_page_numbers_are_omitted` and `test_punctuated_page_numbers_after_a_cover_are_omitted` are expected to fail.
