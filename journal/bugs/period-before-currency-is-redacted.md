# Redaction removed a period's words before a parenthesis

**Found by** an independent tester, a model, with `period_before_currency_is_redacted`. No release had it.

**Symptom.** "three (3) Euro-Dollar Business Days" lost "three", and "months one and two (50%)" lost "one and two".

**Cause.** Words counted as an amount if any unit was in or after the following parentheses.

**Fix.** "percent", "%" or a plural currency must follow the parentheses. The comparison of the words with the digits is deleted.

**Test.** `tests/review/test_redaction.py::test_words_of_a_period_before_a_parenthesis_stay`.

**Cost.** The words of "ten (10%)" are sent again (spelled-amount-is-sent.md), which concerns 12 sentences of the 510 contracts of CUAD.
So are those of "one (1) U.S. Dollar". The digit before "Euro-Dollar" is still replaced.
