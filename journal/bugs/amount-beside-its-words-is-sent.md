# An amount beside its words was sent

**Found by** an independent tester, a model, with `amount_beside_its_words_is_sent`. No release had it.

**Symptom.** Volunteers got "USD [AMOUNT] Seven Hundred Fifty", "15 [AMOUNT] percent" and "12,500 (twelve thousand five hundred) covers support hours".

**Cause.** The fixes of amount-swallows-period.md and qualified-period-loses-digits.md were too broad: no number word continued digits, and any two
words could qualify a unit after a spelled parenthesis.

**Fix.** Words continue digits again, unless they are the number of a period. After a spelled parenthesis, only listed words qualify a unit.

**Test.** `tests/review/test_redaction.py::test_amount_beside_its_words_is_replaced`.

**Cost.** A large number before its spelling and an unlisted qualifier is replaced, as it was before those fixes.
Compiling the patterns takes 0.19 s instead of 0.03 s (one run, on a busy machine). Their time on the sentences of CUAD is unchanged.
