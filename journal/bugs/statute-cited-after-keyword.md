# A statute's number was cited as the section

**Found by** an independent tester, a model, with `statute_is_cited_as_section`.

**Symptom.** Under "Section 3", the clauses after "§ 16.070" cited that number. "2 Market Street" in section 1.2 became § 2. No release had either.

**Cause.** The test for a statute needed a preceding section number without a keyword, and any next bare number started a section.

**Fix.** A first number with a section sign is also compared with "Section 3" or "ARTICLE II". A first bare number after a subsection is uncertain. Both verifiers have these rules.

**Test.** The outlines "statute after a keyword", "signed sections of articles" and "address after a subsection" in `tests/review/test_sections.py`.

**Cost.** 9 of 59,292 clauses of CUAD lose their section, of which about two were wrong.

**Open.** "SCHEDULE 3" and its 3.1 after section 2 have the form of a listed schedule and the body's next section. "Article 28 GDPR applies" directly under a part has the form of that
part's first article, whose rejection lost real citations before. `test_schedule_that_continues_the_numbering_is_not_cited_as_the_body` and
`test_reference_directly_under_a_part_is_not_cited` are expected to fail.
