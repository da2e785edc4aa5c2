# Contract text was lost without a notice

- **Found by:** the project's documents admitted most of these. A model wrote
  `review/k3_undetected_losses`.
- **Symptom:** Pages beyond an understated count, outlined text, a wrong Unicode mapping, erased
  bytes, small images and Word's symbol fonts gave no clause and no notice.
- **Cause:** Extraction trusted the text layer and the declared page count.
- **Fix:** The page tree is counted and repaired. Images and drawings have notices. A standard font
  is read by its encoding, a run of NUL bytes in page content is damage, and symbols are decoded or
  noticed. Open: the mapping of another font can only be checked by OCR
  (`test_wrong_mapping_does_not_change_text[custom font]`, expected to fail), and other damage of an
  uncompressed stream has no checksum.
- **Test:** `tests/review/test_pdf_layout.py`, `test_pdf_graphics.py`, `test_word_display.py`.
- **Cost:** Three public contracts, each as text, as two .docx files and as the PDFs of LibreOffice
  and Chromium, with a table, lists, frames and one struck word added, gave no failure and only the
  notice of the struck word, before and after. Files with logos or signatures get notices now.
