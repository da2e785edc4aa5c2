# A party whose name ends in "Agency" was sent

**Found by** an independent tester, a model, with `party_named_agency_is_sent`.

**Symptom.** Volunteers got "Hartwell Insurance Agency" in every clause, and "Virginia Washington" too.

**Cause.** Names of authorities and of jurisdictions are kept, because the meaning of a clause depends on them.

**Fix.** An organization with such a last word is replaced if the text gives it the role of a party, such as "Customer".

**Test.** `tests/review/test_redaction.py::test_party_that_is_named_like_an_authority_is_replaced`.

**Cost.** An authority that is a party is replaced too.

**Second fix.** "Virginia Washington" is replaced as a whole phrase if a role follows it, and its first word is also a given name
(`test_party_that_is_named_like_jurisdictions_is_replaced`). Any other jurisdiction before a role stays: 'incorporated in Hong Kong (the "Supplier")' would
remove the governing law from the whole contract (`test_jurisdiction_before_a_role_stays`).
