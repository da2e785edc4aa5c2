# A transparent line annotation removed a word

- **Found by:** A model that reviewed the changes since 0.3.0.
- **Symptom:** "not" was omitted as struck under a line annotation with `/CA 0`, which no reader sees.
- **Cause:** A line without a stored appearance got a black one, whatever its opacity.
- **Fix:** A fully transparent line gets none.
- **Test:** The `/CA` cases of the line annotations in `tests/review/test_pdf_files.py`.
- **Scripts:** None.
- **Cost:** None.
