# A drop cap was read apart from its word

- **Found by:** A model that fixed the reading order of PDFs, in a file that Chromium printed.
- **Symptom:** "No party shall be liable" became a clause "N" at the top of the page, and "o party shall be
  liable". With CSS `initial-letter`, the first line was read as a superscript of the initial.
- **Cause:** Chromium stores a floated letter before the page's other text, and its baseline is not that of its line.
- **Fix:** A capital that is alone on its line, and at least 1.8 times as large as the text that it touches,
  moves to the first line beside it. No space is stored after the word "A" or "I", so the vocabulary decides.
- **Test:** `tests/review/test_pdf_layout.py::test_drop_cap_starts_its_paragraph`.
- **Scripts:** None.
- **Cost:** One sort of each page's lines.
