# Expanded letter spacing split a PDF's words

**Found by** an independent tester, a model, with `pdf_letter_spacing_splits_words`.

**Symptom.** A sentence was certified as "T h e S u p p l i e r", so redaction missed a name and most of an amount.

**Cause.** PDFium infers a space from any wide gap, and then drops a stored space that follows one.

**First attempt.** Removing the inferred spaces from evenly spaced letters also joined a table's cells (letter-cells-are-joined.md), and missed a line of
one word (`pdf_letter_spacing_of_short_line_leaks`). That was undone.

**Fix.** `pdf_spacing.py` uses the file's own structure. A run is one text object (LibreOffice), or the one-glyph objects of one marked sequence (Chromium), so each cell is its own run.
A stored space is never removed. PDFium hides it, but it shows as a skipped object, or as an inferred space whose origin is not the next glyph's.
A run is joined if its letters have one spacing and its stored spaces have that spacing on both sides. A run of one word is joined if such a run on its page has the same spacing.
Otherwise it is joined with a notice, which an ordinary word does not need.

**Open in part.** A spaced word that shares its object with unspaced text, as cairo writes it, is stored like a label with one-letter cells. On a page without stored spaces, as TeX writes it,
the gaps can be word spaces. Both stay split, with a notice if they have four different lowercase letters in a row. Italics whose overhang closes many gaps can stay split too.

A tester, a model, found two more forms without a notice. Glyphs of a fallback font are sorted in after the join, by a fixed gap (`pdf_spaced_name_with_fallback_glyphs_is_split`),
and a run whose words only tabs separate has no single spacing. No fix was attempted: `test_spaced_word_with_a_fallback_glyph_is_joined` and
`test_spaced_words_around_a_tab_are_joined_or_have_notice` are expected to fail.

**Tests.** `tests/review/test_pdf_layout.py::test_expanded_letter_spacing_splits_no_word` and `tests/review/test_pdf_spacing.py`, where
`test_spaced_word_in_an_unspaced_object_is_joined` is expected to fail.

**Cost.** 137 ordinary PDFs, mostly from LibreOffice and Chromium, have the same 41 notices. Their only changed text is one justified Chinese name, which is now whole.
