# Hanging numbers of a PDF's right column moved into the left one

**Found by** an independent tester, a model, with `pdf_numbers_cross_columns`.

**Symptom.** With columns or cells at most 1 em apart, numbers and words of the right one were certified inside the sentences of
the left one. It is a regression since 0.3.0.

**Cause.** A fragment continued a nearby line if any line stored between them overlapped the fragment, which every line of its own
column does.

**Fix.** That line must overlap both.

**Test.** `tests/review/test_pdf_layout.py::test_hanging_number_of_the_right_column_stays_in_its_column`.

**Cost.** None known.
