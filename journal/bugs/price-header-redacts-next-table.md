# A price header removed the periods of a later table

**Found by** an independent tester, a model, with `price_header_redacts_next_table`.

**Symptom.** After the table "Item | Price", a later table's "Termination | Buyer | 30" was sent with `[AMOUNT]`. No release had it.

**Cause.** The column that a last price header can span stayed a price column until another price header.

**Fix.** That column ends with the next text that is no row.

**Test.** `tests/review/test_redaction.py::test_last_price_header_spans_no_column_of_a_later_table`.

**Cost.** A subheading row or a cell that ends a sentence also ends it, so later prices in that column are sent, as in the previous release (`price_after_subheading_row_is_sent`).
Clauses do not distinguish such text from a paragraph between two tables. No fix was attempted. `test_price_under_a_merged_last_header_is_replaced_after_a_subheading` is expected to fail.

**Open.** Clauses mark no boundary between two tables without text between them. Undoing the rule would send prices, which is worse.
`test_last_price_header_spans_no_column_of_an_adjacent_table` is expected to fail.
