# The verb of a numbered item is replaced with the name after it

**Found by** an independent tester, a model, with `list_verb_is_redacted_with_name`.

**Symptom.** "2. Transfer Quillon Ltd, a company incorporated in England, to the Buyer." is sent as "2. [NAME], a company ...". The previous release removes all four verbs of the script, and this version one.

**Cause.** A description or a role counts as proof that a name is no object, but it also follows objects.

**Open.** "(2) Target Brixum Corporation, a retailer" in a list of parties has the same form. Undoing the rule would send such first words to volunteers
(numbered-party-keeps-first-word.md). That is worse: it cannot be taken back, the layout is more common, and no release did it.
`tests/review/test_redaction.py::test_verb_before_a_described_company_stays` is expected to fail.
