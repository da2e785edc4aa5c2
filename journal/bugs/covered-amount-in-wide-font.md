# A covered amount in a wide font was certified

**Found by** an independent tester, a model, with `word_covered_amount_in_wide_font`.

**Symptom.** A white text box corrected the end of a line in a Word file. Both amounts were certified, without a notice.

**Cause.** The estimated layout ended a short line at the width of a narrow font, so the box seemed to be beside it.

**Fix.** A short line extends as far as in a wide font, 1.5 times the estimate. If a drawing covers nothing, the layout is
estimated again with the line counts of a wide font, and text under a drawing then gives a notice.

**Tests.** In `tests/review/test_word_layout.py`: `test_drawing_covers_the_end_of_a_line_in_a_wide_font` and
`test_line_that_only_a_wide_font_has_gives_notice`.

**Cost.** A picture close beside a short line can remove it, with a notice.

**Open.** Text on a line that only a wide font has is sent, with a notice (`test_covered_line_that_only_a_wide_font_has_is_omitted`,
expected to fail). A Word file holds no character widths, and assuming wide ones would remove visible paragraphs in common fonts.
