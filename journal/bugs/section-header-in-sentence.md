# An addendum's page header was certified inside sentences

**Found by** an independent tester, a model, with `pdf_section_header_enters_sentence`.

**Symptom.** In a PDF whose sections, or odd and even pages, have different headers, each stayed in the sentence that crossed its page.

**Cause.** A running line had to be on more than half of the pages.

**Open.** Moving a line that two pages have in their margin also removed body text (repeated-body-line-is-removed.md), so that was undone.

**Test.** In `tests/review/test_pdf_margins.py`, `test_header_of_some_pages_stays_out_of_sentences` and
`test_header_that_starts_an_exhibit_stays_in_place`, both expected to fail.

**Cost.** None.
