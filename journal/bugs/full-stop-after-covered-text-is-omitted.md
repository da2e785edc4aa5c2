# A full stop after covered text is omitted

**Found by** an independent tester, a model.

**Symptom.** In a PDF, the visible full stop after a name with a black highlight is omitted with the name, so two sentences become one clause. The page has a notice.

**Cause.** `_select_part` gives small punctuation the visibility of the letter or digit before it.

**Open.** No fix was attempted.

**Test.** `tests/review/test_pdf_redlines.py::test_full_stop_after_covered_text_stays` is expected to fail.
