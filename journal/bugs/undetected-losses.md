# Contract text was lost without a notice

- **Found by:** the project's documents admitted most of these. A model wrote
  `review/k3_undetected_losses`.
- **Symptom:** Pages beyond an understated count, outlined text, a wrong Unicode mapping, erased
  bytes, small images and Word's symbol fonts gave no clause and no notice.
- **Cause:** Extraction trusted the text layer and the declared page count.
- **Fix:** The page tree is counted and repaired. Images and drawings have notices. A standard font
  is read by its encoding, a run of NUL bytes in page content is damage, and symbols are decoded or
  noticed.
- **Second fix:** A standard font with its own encoding is read by that encoding too. Any font is
  unreadable if a short letter of its mapping is taller than an ascender or lower than a descender
  (`pdf_mappings.py`). Of 96 fonts that Chromium printed, with scripts, ligatures and small capitals, that
  flagged only Symbol, whose "Latin" letters are Greek. A content stream must have valid syntax
  (`pdf_syntax.py`), unless it has an inline image or a compatibility section. Damage that leaves valid
  syntax makes another valid file, which no reader can tell from an intended one.
- **Open:** A mapping that exchanges glyphs of equal height, such as digits
  (`test_exchanged_digits_do_not_change_text`, expected to fail). PDFium exposes no character codes with
  which to consult the font's own table, and a subset need not have one, so only OCR could check it.
- **Test:** `tests/review/test_pdf_layout.py`, `test_pdf_graphics.py`, `test_pdf_damage.py`,
  `test_word_display.py`.
- **Cost:** Three public contracts, each as text, as two .docx files and as the PDFs of LibreOffice
  and Chromium, with a table, lists, frames and one struck word added, gave no failure and only the
  notice of the struck word, before and after. Files with logos or signatures get notices now.
