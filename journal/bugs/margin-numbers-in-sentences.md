# Roman page numbers and line numbers were certified inside sentences

**Found by** an independent tester, a model, with `pdf_numbers_enter_sentences`.

**Symptom.** A sentence that crossed a PDF's pages read "and i shall bear", or held all of a page's line numbers.

**Cause.** Only digits counted as page numbers, and line numbers were read as text.

**Fix.** A Roman numeral or a label such as "A-2" in the top or bottom margin is dropped if an adjacent page continues it. Evenly
rising numbers left of all other text are removed under the conditions in values-dropped-as-line-numbers.md.

**Test.** `tests/review/test_pdf_margins.py`.

**Cost.** A PDF with line numbers gets a notice. A label such as "A-2" that is a value is dropped if it stands alone in the margin and an adjacent
page continues it. The time of these checks was not measured separately.

**Open.** Line numbers that are stored with their lines stay (`test_line_numbers_stored_with_their_lines_are_omitted`, expected
to fail). Removing them also removed values, so they give a notice if they rise with the lines and interrupt a sentence
(`test_line_numbers_stored_with_their_lines_have_notice`). None of 137 other PDFs gained it. A page's only line number stays, and so do those of a rotated page or in the right margin.
