# Findings cited an earlier schedule, or a quoted statute

**Found by** an independent tester, a model, with `schedule_cited_as_previous` and `quoted_statute_becomes_section`.

**Symptom.** Paragraph 2.1 of Schedule 2 was cited under Schedule 1, and the text after a quoted "§ 1542." under that number. Both
are regressions since 0.3.0.

**Cause.** An attachment's own numbering could mark the next attachment as only listed, and a number with a section sign had no
sequence check.

**Fix.** Only the body's numbering marks attachments as listed. A signed number that skips ahead of plain section numbers makes
the section uncertain, and so does a sentence that starts like "I. Smith" after such numbers. The browser has the same rules.

**Test.** `tests/review/test_sections.py::test_clause_never_cites_an_earlier_section` and `test_initial_starts_no_section`.

**Cost.** A list of annexes inside an exhibit starts an annex, as in 0.3.0.

**Second fix.** A list of exhibits after the last numbered section counted as exhibits. An attachment whose label follows another
of its kind, with at most a heading between them, is now uncertain until its first section, or until a label of the list recurs
(`test_list_of_exhibits_after_the_last_section_starts_no_exhibit`). The cost is that unnumbered text in an exhibit that follows an
empty one is cited by its clause's number. A "list" of one exhibit reads exactly like that exhibit's title, and counts as it.
