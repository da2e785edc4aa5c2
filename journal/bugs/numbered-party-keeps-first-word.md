# The first word of a numbered party's name was sent

**Found by** an independent tester, a model, with `numbered_party_keeps_first_word`.

**Symptom.** Volunteers got '(1) Standard [NAME] (the "Buyer")'. No release had it.

**Cause.** An ordinary word between a label and a rare word always counted as a verb, as in "(c) Inform Quillon Ltd".

**Fix.** A recognized name keeps that word if a role, a description or a verb such as "shall" follows it.

**Test.** `tests/review/test_redaction.py::test_first_word_of_a_numbered_paragraph_stays_only_as_a_verb`.

**Cost.** A heading without punctuation can be replaced with the name, as in "3.1 Insurance Quillon Ltd shall". So can a verb (list-verb-is-redacted-with-name.md). Without such evidence the word stays, as the manual says.
