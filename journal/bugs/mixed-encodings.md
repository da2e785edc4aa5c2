# The advised encoding garbled UTF-8 files

- **Found by:** an independent test of contract review, which a model ran:
  `review/mixed_encodings_garbled`.
- **Symptom:** With `--encoding windows-1252`, a directory's UTF-8 file was reviewed as mojibake,
  and its amount was sent.
- **Cause:** The option applied to every text file, and Windows-1252 decodes almost any bytes.
- **Fix:** A file that is valid UTF-8 outside ASCII fails under another named encoding, with the
  advice to omit the option. Its earlier review stays.
- **Test:** `tests/review/test_text_files.py::test_named_encoding_does_not_garble_unicode_file`.
- **Cost:** A directory of mixed encodings takes two runs, each of which lists the other files as
  failed.
