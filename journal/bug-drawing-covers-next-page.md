# A scanned signature in a Word file removed clauses of the next page

**Found by** an independent tester, a model, with `v3/word_signature_removes_clauses`.

**Symptom.** The clauses were not reviewed, and only a general notice said so. It is a regression since 0.3.0.

**Cause.** The estimate of the paragraphs under a drawing ignored page breaks.

**Fix.** A drawing covers no text beyond an explicit page break, or a section break that starts a page.

**Test.** `tests/review/test_word_display.py::test_drawing_covers_no_text_of_the_next_page`.

**Cost.** None known.

**Open.** Breaks from a style, paragraph spacing and tables are still ignored.
