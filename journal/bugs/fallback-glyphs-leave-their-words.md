# A PDF's check boxes and currency signs left their words

**Found by** an independent tester, a model, with `pdf_check_boxes_leave_their_options`.

**Symptom.** "☐ Yes ☒ No" was certified as "☐ ☒ Yes No", without a notice.

**Cause.** LibreOffice stores the glyphs of a fallback font in a separate object, and PDFium orders a line's objects, not its glyphs.

**Fix.** A line that jumps to the left is sorted by position, if that makes no glyphs overlap. A line with right-to-left text stays.

**Test.** `test_glyphs_of_a_fallback_font_stay_in_place` and `test_value_over_underscores_of_its_line_stays_whole`, in `tests/review/test_pdf_layout.py`.

**Cost.** None measured. One of 137 PDFs changes: a Vietnamese name is now whole.
