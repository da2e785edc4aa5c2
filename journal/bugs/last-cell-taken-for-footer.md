# A table's value was removed as a footer

**Found by** an independent tester, a model, with `pdf_last_cell_taken_for_footer`.

**Symptom.** The last row of each page lost its "Included", and the first row the start of its label. One copy followed the body.

**Cause.** Any line at the same edge of most pages was a running line.

**Fix.** A page counts toward that majority only if the line is not also in its middle. Of the 510 contracts of CUAD as text, this
changed three, whose signature blocks had lost lines.

**Test.** `tests/review/test_pdf_tables.py::test_value_that_ends_each_page_is_no_footer`.

**Cost.** A footer outside the margin whose text also stands in the middle of most pages stays in place.

**Open.** A value that ends most pages and is nowhere in their middle still moves after the body. Footers can be outside the margin, and in ruled
tables. Keeping a last line that always adjoins the body left footers in sentences (footer-of-full-pages-in-sentence.md), so that was undone.
Expected to fail: `test_only_value_of_each_page_is_no_footer`, `test_last_line_that_always_adjoins_the_body_stays_in_place` and
`test_value_that_ends_each_page_after_a_gap_is_no_footer`.
