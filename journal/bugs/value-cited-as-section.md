# A value or a reference was cited as the section of later clauses

**Found by** an independent tester, a model, with `table_value_cited_as_section` and `reference_cited_as_section`.

**Symptom.** A governing law clause in section 2.1 was cited as "§ 99.5" after a table, and as "Article 28" after "Article 28 GDPR applies".

**Cause.** A decimal or a keyword before a capital started a section without a comparison with the outline.

**Fix.** One that is out of sequence makes the section uncertain, in both implementations. Its successor is accepted, so that numbering
recovers after omitted sections.

**Test.** `OUTLINES` in `tests/review/test_sections.py`, which `tests/web/test_outline.py` also runs in JavaScript.

**Cost.** In 255 contracts of CUAD, 175 of 59,292 clauses are now cited by their number instead of a section, mostly real sections after
an unrecognized one. None gets another section. A value that fits the sequence, such as "2.5" in section 2, still counts
(`tests/review/test_ambiguous_content.py::test_value_that_fits_the_outline_is_not_cited`, expected to fail).

**Second fix.** The successor of a rejected value, such as 99.0 after 98.0, was cited (`consecutive_values_cited_as_section`). It is now rejected if it skips more than
ten sections and starts a table's row that is no sentence (`test_consecutive_values_are_not_cited_as_sections`). No citation changes in 255 contracts of CUAD.

**Open.** Smaller values, and rows without cell separators as in a PDF, look like headings after an omitted section. Rejecting those would leave the rest of such a contract
without citations. `test_consecutive_values_without_cell_separators_are_not_cited_as_sections` is expected to fail.
