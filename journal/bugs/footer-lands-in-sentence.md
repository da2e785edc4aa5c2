# A header or footer landed inside a sentence

**Found by** an independent tester, a model, as a regression of the [fix for table values](last-cell-taken-for-footer.md).

**Symptom.** A PDF's clause read "prior Acme Limited Confidential written consent".

**Cause.** A line whose text also stood in the middle of its page never counted as a running line there.

**Fix.** A line that is printed in the margin always counts.

**Test.** `tests/review/test_pdf_tables.py::test_margin_line_that_recurs_in_the_body_stays_out_of_sentences`.

**Cost.** If a table reaches into the margin, a value that ends most pages counts as a footer, as it did before that fix.
