# A price header removed the periods of a later table

**Found by** an independent tester, a model, with `price_header_redacts_next_table`.

**Symptom.** After the table "Item | Price", a later table's "Termination | Buyer | 30" was sent with `[AMOUNT]`. No release had it.

**Cause.** The column that a last price header can span stayed a price column until another price header.

**Fix.** That column ends with the next text that is no row.

**Test.** `tests/review/test_redaction.py::test_last_price_header_spans_no_column_of_a_later_table`.

**Cost.** A cell of three or more sentences also ends it, so later prices in that column are sent.

**Open.** Clauses mark no boundary between two tables without text between them. Undoing the rule would send prices, which is worse.
`test_last_price_header_spans_no_column_of_an_adjacent_table` is expected to fail.
