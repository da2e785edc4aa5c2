# Expanded letter spacing split a PDF's words

**Found by** an independent tester, a model, with `t8/pdf_letter_spacing_splits_words`.

**Symptom.** A sentence was certified as "T h e S u p p l i e r", so redaction missed a name and most of an amount.

**Cause.** PDFium infers a space from any wide gap, and then drops a stored space that follows one.

**Fix.** In a run of more than four letters with even gaps of up to half the font size, inferred spaces are removed. The line must have a
stored space or the run a wider gap, because some programs store no spaces at all.

**Test.** `tests/review/test_pdf_layout.py::test_expanded_letter_spacing_splits_no_word`.

**Cost.** It changed 2 of 137 other PDFs: it rejoined Chinese names in one, and two letters of "R E C I T A L S" in the other. A single
spaced word on a line of its own stays split.
