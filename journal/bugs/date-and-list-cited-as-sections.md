# A date and a list's Roman numerals were cited as sections

**Found by** an independent tester, a model, with `date_cited_as_section_1` and `roman_list_replaces_section`.

**Symptom.** Under "1 March 2025", every finding cited § 1. After the items "I." to "III." in section 2, findings cited § III. Both
are regressions since 0.3.0.

**Cause.** Any first bare 1 started a section, and so did any Roman numeral of two or more letters.

**Fix.** A date is no number, and a bare 1 counts only if a 2 or a 1.1 follows before another heading with a 1. After other section
numbers, a first Roman numeral makes the section uncertain, unless it starts a heading in capitals. The browser has the same rules.

**Test.** `tests/review/test_sections.py::test_clause_never_cites_an_earlier_section`.

**Cost.** Roman headings in title case that follow numbered recitals are cited by their clause's number.
