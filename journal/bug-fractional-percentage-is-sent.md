# A percentage with a fraction was sent

**Found by** an independent tester, a model, with `fractional_percentage_is_sent`.

**Symptom.** "1½%" was sent unchanged, and "7 1/2%" as "7 1/[AMOUNT]%".

**Cause.** The pattern of a number had no fraction.

**Fix.** A percentage can have one, in digits, as one character or in words.

**Test.** `tests/review/test_redaction.py::test_confidential_value_is_replaced`.

**Cost.** None measured.

**Open.** The character "½" and words such as "thirds" stay, as the manual says. Verifiers let a replacement cover only numbers that are
whole words, so removing them needs new rules in both verifiers. `test_fraction_of_a_percentage_is_replaced` is expected to fail, also for
the "two point" of "two point five percent".
