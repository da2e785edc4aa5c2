# A table's value was removed as a footer

**Found by** an independent tester, a model, with `v6/pdf_last_cell_taken_for_footer`.

**Symptom.** The last row of each page lost its "Included", and the first row the start of its label. One copy followed the body.

**Cause.** Any line at the same edge of most pages was a running line.

**Fix.** A page counts toward that majority only if the line is not also in its middle. Of the 510 contracts of CUAD as text, this
changed three, whose signature blocks had lost lines.

**Test.** `tests/review/test_pdf_tables.py::test_value_that_ends_each_page_is_no_footer`.

**Cost.** A footer outside the margin whose text also stands in the middle of most pages stays in place.

**Second fix.** A PDF's last line stays in place if it adjoins the body on every page, and no page after it starts in lowercase. A footer is apart from
the body at least on a short page (`test_only_value_of_each_page_is_no_footer`, `test_last_line_that_always_adjoins_the_body_stays_in_place`).
This changed 1 of 137 PDFs: a footer's second line now stays beside its first, which already did.

**Open.** A value that ends most pages after a gap is printed like a footer, and still moves after the body
(`test_value_that_ends_each_page_after_a_gap_is_no_footer`, expected to fail). So does one before a page that starts in lowercase.
