# A long period with a qualifier lost its leading digits

**Found by** an independent tester, a model, with `qualified_period_loses_leading_digits`.

**Symptom.** "100,000 working hours" was certified as "[AMOUNT],000 working hours".

**Cause.** The rules protected the last group of digits by one pattern, and the search for amounts skipped periods by a narrower one.

**Fix.** The search also skips a number before a plural unit that the rules protect, before hours of operation or labor, and before its
own spelling in parentheses if one of those units follows.

**Test.** `tests/review/test_redaction.py::test_terms_of_a_contract_stay`.

**Cost.** None measured.
