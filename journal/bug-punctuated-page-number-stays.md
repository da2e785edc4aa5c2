# Page numbers such as "2." stayed inside sentences

**Found by** an independent tester, a model, with `page_number_with_full_stop_stays`.

**Symptom.** A clause read "within 1. thirty days", and a finding cited § 2.

**Cause.** Such a line always counted as a section's number.

**Fix.** "2." and "(2)" are dropped from a PDF's margins if most pages, and at least three, have their own number there. A label that its page repeats stays.

**Test.** `tests/review/test_pdf_page_edges.py::test_punctuated_page_numbers_are_omitted`.

**Cost.** None measured in 137 PDFs.

**Open.** They stay in a PDF of two pages, after a cover page, and outside the margins. Any consecutive numbers would also match a list's labels on pages with narrow margins.
`test_punctuated_page_numbers_after_a_cover_are_omitted` is expected to fail.
