# The footer of full pages entered a sentence

**Found by** an independent tester, a model, with `pdf_footer_of_full_pages_enters_sentence`. No release had it.

**Symptom.** A sentence was certified as "and the Supply Agreement - Confidential Customer shall inspect".

**Cause.** A last line that adjoined the body on every page counted as a value, unless the next page started in lowercase.

**Fix.** That rule is deleted.

**Test.** `tests/review/test_pdf_tables.py::test_footer_that_adjoins_full_pages_stays_out_of_sentences`.

**Cost.** The open part of last-cell-taken-for-footer.md includes values that adjoin the body again.
