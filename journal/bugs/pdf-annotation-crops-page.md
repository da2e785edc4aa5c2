# One link cropped a PDF page

- **Found by:** an independent test of contract review, which a model ran:
  `review/pdf_annotation_crops_page`.
- **Symptom:** Words right of 612 points were cut out of a landscape page, and the notice blamed
  hidden text.
- **Cause:** PDFium's flattening reads only a page's own dictionary. It replaced an inherited size
  with US Letter, and does the same to inherited resources.
- **Fix:** The page gets its effective size before flattening. A file with annotations and inherited
  resources is rewritten without inheritance first.
- **Test:** `tests/review/test_pdf_layout.py::test_annotation_keeps_inherited_size_and_resources`.
- **Cost:** Such a file is parsed twice.
