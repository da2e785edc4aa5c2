# A PDF's footnote was certified as the end of another sentence

**Found by** an independent tester, a model, with `t8/pdf_footnote_enters_sentence`.

**Symptom.** The sentence that crossed a page ended with "1 This does not apply to exports.", and its remainder was a clause of its own.

**Cause.** Only repeated lines were moved out of the joined pages.

**Fix.** Lines in smaller type that end a page, and start with the number of a superscript above them, move after the body if they
interrupt a sentence. A Word file's footnotes are read there too.

**Test.** `tests/review/test_pdf_margins.py::test_footnote_stays_out_of_the_sentence_that_crosses_its_page`.

**Cost.** None: it changed none of 137 other PDFs. A footnote in the body's size, with a symbol as its mark, or continued from another page stays in place.
