# Struck PDF text was certified

- **Found by:** an independent test of contract review, which a model ran:
  `review/pdf_rotated_strike`, `review/pdf_multiline_strike`.
- **Symptom:** A struck "not" was sent and certified on a rotated page, or when one path struck two
  lines.
- **Cause:** Strikes were recognized by the bounds of a whole path, and only if those were
  horizontal. An intermediate fix knew quarter turns and straight subpaths, but no other angle and
  no wavy line.
- **Fix:** `pdf_strikes.py` rotates the points of each subpath into the frame of the text, for every
  angle that the page's text has. A low stroked curve counts as a line.
- **Test:** `tests/review/test_pdf_files.py::test_only_legible_text_is_read`, the cases `rotated`,
  `oblique`, `wavy` and `in one path`.
- **Cost:** None measured.
