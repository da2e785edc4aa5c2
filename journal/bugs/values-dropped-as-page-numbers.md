# Values vanished as page numbers

- **Found by:** an independent test of contract review, which a model ran:
  `review/numbered_lines_dropped`, `review/text_isolated_values_dropped`,
  `review/pdf_form_value_lost`.
- **Symptom:** "Notice period: 4 months" was in no clause, while the superseded "3 months" stayed.
  Values on lines of their own vanished too.
- **Cause:** Lines that differed only by a number rising with the pages counted as one footer. A
  single "2" on page 2, or two consecutive isolated numbers, counted as page numbers.
- **Fix:** Only exact repetitions and page numbers are dropped, and a page number needs evidence
  that a value lacks: a mark such as "Page", the same edge of most pages, centering, or a place
  inside a sentence. Each edge of a page has one number at most. Other numbered lines all stay.
- **Test:** `tests/review/test_text_files.py::test_content_that_resembles_pagination_is_kept` and
  the two tests after it.
- **Cost:** Some page numbers and numbered footers now remain as text. Values 1, 2, 3 that each end
  the page of that number still cannot be told from page numbers
  (`tests/review/test_ambiguous_content.py::test_values_that_equal_their_page_numbers_are_kept`, expected to fail).
