# PDF forms lost their choices, and values left their sentences

- **Found by:** an independent test of contract review, which a model ran:
  `review/pdf_form_choice_lost`, `review/pdf_form_values_detached`.
- **Symptom:** Forms with opposite choices gave equal clauses. "Oregon" and "24" formed a clause at
  the end of the page. A list box lost its selection, and a word that an editor had positioned into
  a line was read last.
- **Cause:** The text layer was read in its stored order, in which flattened annotations come last.
  A mark that is a path has no text.
- **Fix:** `pdf_fields.py` reads the state of check boxes, radio buttons and list boxes.
  `pdf_layout.py` puts each value into the line beside or above its field, and a stray fragment into
  the line whose blank it fills. Sorting the whole page by position was rejected, because it
  interleaves columns and cells.
- **Test:** `tests/review/test_pdf_layout.py`, and the seeded `tests/review/test_visible_text.py`.
- **Cost:** Each character's position is read. A 292 KB contract took 5.8 s of CPU time instead of
  1.4 s as LibreOffice's PDF, and 10.1 s instead of 4.8 s as Chromium's, in one run each on a busy
  host.
