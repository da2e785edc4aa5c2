# Expanded letter spacing split a PDF's words

**Found by** an independent tester, a model, with `pdf_letter_spacing_splits_words`.

**Symptom.** A sentence was certified as "T h e S u p p l i e r", so redaction missed a name and most of an amount.

**Cause.** PDFium infers a space from any wide gap, and then drops a stored space that follows one.

**Open.** Removing the inferred spaces from evenly spaced letters also joined a table's cells (bug-letter-cells-are-joined.md), and missed a line of
one word, such as an email address (`pdf_letter_spacing_of_short_line_leaks`). That was undone. A row of one-letter cells has the same gaps as a spaced word.

**Test.** `tests/review/test_pdf_layout.py::test_expanded_letter_spacing_splits_no_word`, expected to fail from 2 pt.

**Cost.** None.
