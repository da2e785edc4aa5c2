# More struck and hidden PDF text was sent

This entry was written afterwards from commit 962ccd3, whose changes to redaction are under "An independent
retry" in [redaction](../redaction.md).

- **Found by:** A model that worked on the review. The commit does not name the test.
- **Symptom:** Text that no reader sees, or that is struck, was certified: on a page turned by quarter turns, under
  one path with several strikes or a line annotation, under an unapplied redaction, and as `ActualText`.
- **Cause:** Strikes were looked for only among upright characters and by a whole path's bounds. PDFium draws
  no appearance for some annotations, and extracts `ActualText` instead of the glyphs.
- **Fix:** Characters are turned upright, each subpath counts alone, and those annotations and replacement
  texts are examined. [Later changes](pdf-strikes.md) cover any angle.
- **Tests:** The cases that the commit added to `tests/review/test_pdf_files.py`.
- **Scripts:** `review/pdf_rotated_strike`, `review/pdf_multiline_strike`.
- **Cost:** Not measured.
