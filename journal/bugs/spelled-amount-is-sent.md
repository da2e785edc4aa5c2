# An amount in words was sent beside its replaced digits

**Found by** an independent tester, a model, with `amount_in_words_before_parenthesis_is_sent`.

**Symptom.** Volunteers got "fifteen ([AMOUNT]%) percent" and "$[AMOUNT] (five hundred)".

**Cause.** Words counted as an amount only directly before a unit.

**Fix.** They also count if a number in parentheses separates them from "percent" or a plural currency, and in parentheses after an amount.

**Test.** `tests/review/test_redaction.py::test_confidential_value_is_replaced`.

**Cost.** Together, the fixes for spelled amounts, fractions and periods change 58 sentences of the 510 contracts of CUAD. Two of
them lose a weight in pounds or a pressure in words, whose digits were replaced already.

**Second fix.** Words stayed if the only unit was inside the parentheses, as in "ten (10%)", because replacing them all removed periods and labels
(period-before-currency-is-redacted.md). They are now replaced if their value equals the digits and they follow a word such as "pay" or "of", which no label follows.
"Two point five" is replaced too. That changes two sentences of CUAD, both amounts. Tests: `test_words_before_a_parenthesis_with_the_only_unit_are_replaced` and
`test_amount_is_told_from_a_label_or_a_quantity`. After any other word they stay, as the manual says.
