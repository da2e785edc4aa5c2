# An amount took the first words of the period after it

**Found by** an independent tester, a model, with `t8/amount_swallows_following_period`.

**Symptom.** "$25,000 one hundred twenty days" was certified as "$[AMOUNT] twenty days".

**Cause.** Any number word could continue digits.

**Fix.** Only a scale, such as "million", can. In CUAD, this also restores "one time" after a fee, and a section number before a percentage.

**Test.** `tests/review/test_redaction.py::test_confidential_value_is_replaced`.

**Cost.** None measured.
