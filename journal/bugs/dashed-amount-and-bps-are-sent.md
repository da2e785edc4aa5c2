# "750,- EUR" and "250 bps" were sent

**Found by** a model, as a lead.

**Symptom.** Volunteers got both amounts.

**Cause.** The patterns allowed no dash for the cents, and lacked the abbreviation of basis points.

**Fix.** Both are amounts. "5.-" at the start of a clause and "24kbps" stay.

**Test.** `tests/review/test_redaction.py::test_amount_is_told_from_a_label_or_a_quantity`.

**Cost.** A data rate such as "300 bps" is replaced too. Two sentences of CUAD change, both sums in francs.
