# An addendum's page header was certified inside sentences

**Found by** an independent tester, a model, with `t8/pdf_section_header_enters_sentence`.

**Symptom.** In a PDF whose sections, or odd and even pages, have different headers, each stayed in the sentence that crossed its page.

**Cause.** A running line had to be on more than half of the pages.

**Fix.** A line that reaches into the margin, apart from the body, on two or more pages moves after the body where it interrupts a sentence.
Elsewhere it stays, and so does the first of a run of headers such as "Exhibit A", which can be the only title of its section.

**Test.** `tests/review/test_pdf_margins.py::test_header_of_some_pages_stays_out_of_sentences`.

**Cost.** None: it changed none of 137 other PDFs.
