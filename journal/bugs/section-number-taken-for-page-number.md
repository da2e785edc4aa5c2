# A PDF's section numbers were omitted as page numbers

**Found by** an independent tester, a model, with `pdf_section_numbers_taken_for_page_numbers`.

**Symptom.** With a narrow top margin and a page for each section, "1." to "4." vanished. No release had it.

**Cause.** Each number was in the margin and equaled its page's number.

**Fix.** The rule for punctuated page numbers is undone.

**Test.** `tests/review/test_pdf_page_edges.py::test_section_numbers_that_equal_their_page_numbers_stay`.

**Cost.** punctuated-page-number-stays.md is open again.
