# Redaction sent amounts near "years"

**Found by** an independent tester, a model, with `v3/redaction_keeps_amounts_and_surnames`.

**Symptom.** "250,000 covering both years" was sent whole, and so are the surnames Prior and Till. Both are regressions since
0.3.0.

**Cause.** Version 4 of the rules protects a number up to two words before a plural unit of time, and words that state a
condition.

**Fix.** A number with a thousands separator or five digits is no count of weeks, months, quarters or years. It becomes
"[AMOUNT],000", because verifiers protect its last group.

**Test.** `tests/review/test_redaction.py`, the two cases with "years".

**Cost.** "1,000 years" loses its first digit.

**The surnames.** A condition governs the words after it, and a surname follows a given name or a title. Both verifiers now let a
name cover Prior, Till, Save or Given if a capitalized word precedes it and punctuation, a verb or a legal form follows.
Tests: `test_surname_that_is_a_condition_word_is_replaced`, and the cases of `VERSION_4_DERIVATIONS`, which keep "Acme Prior to" and
"30 Days Prior" protected. Cost: a submitter can also hide such a word in a sentence that capitalizes it there.

**Limit.** Smaller amounts in that position are sent, because they cannot be told from a period.
