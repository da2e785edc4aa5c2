# Amounts were kept as periods or citations

- **Found by:** A model that reviewed the changes since 0.3.0.
- **Symptom:** "a 50,000 year-end bonus" and "by law, 48500" were sent unchanged. 0.3.0 redacted both.
- **Cause:** Any unit of time made its number a period, and a citation's keyword reached across a comma.
- **Fix:** A singular unit that describes a payment marks no period, and a comma after the keyword ends the citation.
  The verifiers' rules protect the word before the unit, so the first becomes "[AMOUNT],000", as in 0.3.0.
- **Test:** `tests/review/test_redaction.py::test_confidential_value_is_replaced`.
- **Scripts:** None.
- **Cost:** None.
