# A percentage with a fraction was sent

**Found by** an independent tester, a model, with `fractional_percentage_is_sent`.

**Symptom.** "1½%" was sent unchanged, and "7 1/2%" as "7 1/[AMOUNT]%".

**Cause.** The pattern of a number had no fraction.

**Fix.** A percentage can have one, in digits, as one character or in words.

**Test.** `tests/review/test_redaction.py::test_confidential_value_is_replaced`.

**Cost.** None measured.

**Open.** The character "½" and words such as "thirds" stay, as the manual says. Verifiers let a replacement cover only whole words that are numbers.
"½" is no word for them, and changing that moves the word boundaries of stored bundles. With "third" and "quarter" as numbers, a bundle could blank
"third party" or "each quarter". Both need a rule by context and version in both verifiers, which was not attempted. The whole part of the percentage is replaced.
`test_fraction_of_a_percentage_is_replaced` is expected to fail for these two. Its "two point five percent" is fixed.
