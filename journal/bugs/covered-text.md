# Covered and hidden text was sent

- **Found by:** the project's documents admitted Word's pictures and white boxes. A model wrote
  `review/k4_word_covered_text`, `review/pdf_large_picture_cover`, `review/word_hidden_text_box` and
  `review/word_disabled_header`.
- **Symptom:** Volunteers received text under a picture or a white text box, in a hidden text box,
  and in headers that were switched off.
- **Cause:** Word's drawings and section settings were ignored. In a PDF, any text under a large
  picture counted as its OCR text.
- **Fix:** Hidden drawings and disabled headers are removed. Paragraphs that an opaque drawing may
  cover are left out with a notice; refusing the file was rejected, because signatures and logos
  float too. Painted PDF text counts as OCR text only if the picture has 1.5 times more ink on its
  words than between its lines.
- **Second fix:** Drawings that are positioned on the page, and VML ones, were still ignored.
  `word_layout.py` now estimates each paragraph's position from the page size, styles, spacing, tables,
  and the page breaks that are explicit or that Word recorded. On the first page of a contract in three
  fonts, the sampled paragraphs were within 23 pt of LibreOffice's.
- **Open:** If no break is recorded within a page's length before the anchor, or the section has columns,
  the top of its page is unknown. Errors add up over pages, so a guess would remove visible text and still
  send the covered one. The text is read, with a notice
  (`test_text_under_a_drawing_on_a_page_with_an_unknown_start_is_omitted`, expected to fail).
- **Test:** `tests/review/test_word_display.py`, `test_word_layout.py`,
  `tests/review/test_pdf_files.py::test_large_picture_covers_painted_text`.
- **Cost:** The estimate can omit a visible paragraph beside a picture, with a notice. Two tests
  that used stripes as a scan now use a rendered page.
