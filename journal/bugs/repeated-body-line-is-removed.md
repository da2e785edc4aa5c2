# A body line that started two pages was removed

**Found by** an independent tester, a model, with `pdf_repeated_body_line_is_removed`. No release had it.

**Symptom.** With narrow margins, two sentences were certified without their last line, "except where the Customer has not paid".

**Cause.** A line in the margin of two pages, before a gap, counted as a section's header. The line that completed a sentence seemed to interrupt it.

**Fix.** That rule is deleted.

**Test.** `tests/review/test_pdf_margins.py::test_line_that_completes_a_sentence_on_two_pages_stays_in_place`.

**Cost.** section-header-in-sentence.md is open again.
