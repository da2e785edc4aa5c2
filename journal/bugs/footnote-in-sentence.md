# A PDF's footnote was certified as the end of another sentence

**Found by** an independent tester, a model, with `pdf_footnote_enters_sentence`.

**Symptom.** The sentence that crossed a page ended with "1 This does not apply to exports.", and its remainder was a clause of its own.

**Cause.** Only repeated lines were moved out of the joined pages.

**Open,** with a notice if lines in smaller type end a page inside a sentence, and start with the number of a superscript above them. Moving
them after the body also moved a table's rows (table-taken-for-footnote.md), so that was undone.

**Test.** In `tests/review/test_pdf_margins.py`, `test_footnote_stays_out_of_the_sentence_that_crosses_its_page`, expected to fail, and
`test_footnote_inside_a_sentence_has_notice`.

**Cost.** None of 137 other PDFs gained the notice. A footnote in the body's size, with a symbol as its mark, or continued from another page has none.
