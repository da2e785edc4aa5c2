# `[empty]` was inserted into a justified sentence

**Found by** an independent tester, a model, with `pdf_justified_cell_gets_empty`.

**Symptom.** A cell of a table without vertical rules read "This License [empty] explicitly affirms". No release had it.

**Cause.** The two words of each justified line passed for a header's columns and for rows without a label.

**Fix.** A row that starts in lowercase gets a notice instead of placeholders if no row of its table on that page has a label.

**Test.** `tests/review/test_pdf_tables.py::test_justified_lines_of_a_cell_get_no_placeholders`.

**Cost.** That notice is false for such a cell. None of 137 PDFs changes.

**Open.** A ruled row that continues on the next page in a middle cell, or in several, gets `[empty]` inside its sentence. A new row without a label looks the same, and needs it
(`test_first_row_of_a_page_keeps_its_columns`). `test_middle_cell_that_continues_on_the_next_page_gets_no_placeholder` is expected to fail.
