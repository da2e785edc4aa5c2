# A month's number was removed as the start of a range

**Found by** an independent tester, a model, with `period_before_rate_is_redacted`.

**Symptom.** "after month 12 to 7%" was certified as "after month [AMOUNT] to [AMOUNT]%". No release had it.

**Cause.** Only a capitalized word marked the next number as a label.

**Fix.** So does a lowercase unit of time, or a word such as "tier", unless "per" or "a" precedes it.

**Test.** `tests/review/test_redaction.py::test_amount_is_told_from_a_label_or_a_quantity`.

**Cost.** The first number of "each year 3 to 5%" is sent. No sentence of CUAD changes.
