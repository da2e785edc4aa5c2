# An amount took the first words of the period after it

**Found by** an independent tester, a model, with `amount_swallows_following_period`.

**Symptom.** "$25,000 one hundred twenty days" was certified as "$[AMOUNT] twenty days".

**Cause.** Any number word could continue digits.

**Fix.** Words other than a scale do not continue digits if they are the number of a period, or start "one-time".

**Test.** `tests/review/test_redaction.py::test_confidential_value_is_replaced`.

**Cost.** Digits directly before an amount in words are replaced with it, as before, even if they number a section.
