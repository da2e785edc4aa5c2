# An article's first section had no citation

**Found by** an independent tester, a model, with `first_section_of_article_is_not_cited`. No release had it.

**Symptom.** After "ARTICLE II", the clause "Section 1 This Agreement is governed by" had an empty section.

**Cause.** Its number did not follow the article's, so it counted as a reference.

**Fix.** Directly under an article, a part or a Roman numeral, another keyword starts a section, in both implementations.

**Test.** `tests/review/test_sections.py`.

**Cost.** A reference in that position is cited again
(`tests/review/test_ambiguous_content.py::test_reference_directly_under_an_article_is_not_cited`, expected to fail).
A row such as "7.1 | Fees" directly under "PART 2" stays uncertain.
