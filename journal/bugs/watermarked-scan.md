# A watermarked scan passed as reviewed

- **Found by:** an independent test of contract review, which a model ran:
  `review/pdf_watermarked_scan`.
- **Symptom:** A scanned amendment with a data room's watermark gave no notice and no clause.
- **Cause:** Any 200 characters over an image counted as its OCR text, and images below a tenth of
  the page were ignored.
- **Fix:** Only text that is itself invisible transcribes a scan. Otherwise each image in which the
  rendered page shows detail has a notice, and so has each path that is no rule, frame or bullet
  (`pdf_graphics.py`). A recurring graphic is named once, and a notice waits for the end of a
  sentence that crosses pages.
- **Test:** `tests/review/test_pdf_graphics.py`.
- **Cost:** A logo or a signature gives a notice, and a page with one is rendered once more.
