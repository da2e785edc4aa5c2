# Redaction sent numbers near "years" and "hours", and some surnames

**Found by** four independent testers, all models, with `redaction_keeps_amounts_and_surnames`,
`redaction_leaks_before_business_hours`, `amount_before_contract_year_is_sent`, `long_period_is_redacted`,
`amount_before_participle_is_sent` and `large_period_loses_leading_digits`.

**Symptom.** "250,000 covering both years" was sent whole, and so were an account number before "during banking hours" and the
surnames Prior and Till. Release 0.3.0 replaced them all.

**Cause.** Version 4 of the rules protected any number up to two words before a plural unit of time, and every word that can state
a condition.

**Fix.** A first fix exempted large amounts in the patterns, but the verifiers' rules still overrode it. A second one listed the
qualifiers, which removed the number of "10,000 operational hours". A number directly before a plural unit is always a period. Otherwise it has no cents, and its unit bounds it: below 100,000 for
days or shorter units, and below 1,000 for longer ones. A preposition or a determiner is no qualifier, and "Year 1" is a label.

A condition governs the words after it, and a surname follows a given name or a title. Both verifiers now let a name cover Prior,
Till, Save or Given if a capitalized word precedes it and punctuation, a verb or a legal form follows.

**Tests.** `tests/review/test_redaction.py`: the cases with "years" and "hours",
`test_surname_that_is_a_condition_word_is_replaced`, and `VERSION_4_DERIVATIONS`, which keep "Acme Prior to" and "30 Days Prior"
protected.

**Cost.** A small amount without a currency is sent if it looks like a period, as in "500 covering business hours". A submitter can hide one of the four words in a
sentence that capitalizes it like a surname.
