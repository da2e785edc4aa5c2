# A page's first row gave the Customer's value to the Supplier

**Found by** an independent tester, a model, with `pdf_first_row_of_page_changes_party`.

**Symptom.** In a ruled table, the first row of a page lost its "[empty]", without a notice.

**Cause.** The fix for continued rows took a row for a continuation if any of its cells could continue the one above, and a label
that fills its cell can.

**Fix.** Only a row with a single cell, under the last cell of the previous row, can be a continuation. A wrong guess then leaves
the value in the column of the text before it.

**Test.** `tests/review/test_pdf_tables.py::test_first_row_of_a_page_with_a_long_label_keeps_its_column`.

**Cost.** If another cell of a row crosses a page, its remainder has placeholders, which name its column.
