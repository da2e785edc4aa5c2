# A scanned signature in a Word file removed clauses of the next page

**Found by** an independent tester, a model, with `word_signature_removes_clauses`.

**Symptom.** The clauses were not reviewed, and only a general notice said so. It is a regression since 0.3.0.

**Cause.** The estimate of the paragraphs under a drawing ignored page breaks.

**Fix.** A drawing covers no text beyond an explicit page break, or a section break that starts a page.

**Test.** `tests/review/test_word_display.py::test_drawing_covers_no_text_of_the_next_page`.

**Second fix.** Breaks from a style, those that Word recorded, paragraph spacing and tables count too
(`tests/review/test_word_layout.py::test_drawing_does_not_cover_a_displaced_paragraph`).

**Cost.** None known.

A model's test, `word_covered_table_is_sent`, showed the same cause for a cover over a table.
