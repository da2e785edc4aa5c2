# A table's one-letter cells were joined

**Found by** an independent tester, a model, with `pdf_letter_cells_are_joined`. No release had it.

**Symptom.** The row "Y N Y N N" was certified as "Y NY [empty] NN".

**Cause.** Even gaps between letters counted as letter spacing.

**Fix.** That rule is deleted.

**Test.** `tests/review/test_pdf_layout.py::test_cells_of_one_letter_stay_apart`.

**Cost.** None. letter-spacing-splits-words.md has another fix.
