# An amount in words was sent beside its replaced digits

**Found by** an independent tester, a model, with `t8/amount_in_words_before_parenthesis_is_sent`.

**Symptom.** Volunteers got "fifteen ([AMOUNT]%) percent" and "$[AMOUNT] (five hundred)".

**Cause.** Words counted as an amount only directly before a unit.

**Fix.** They also count before an amount in parentheses, and in parentheses after one. One word for another value, as in
"Year One (5%)", is a label and stays.

**Test.** `tests/review/test_redaction.py::test_confidential_value_is_replaced`.

**Cost.** Together, the fixes for spelled amounts, fractions and periods change 76 sentences of the 510 contracts of CUAD. Two of
them lose a weight in pounds or a pressure in words, whose digits were replaced already.
