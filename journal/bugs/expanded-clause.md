# One file stopped the review of a directory

- **Found by:** an independent test, which a model ran with its script
  `expanded_clause_stops_directory`.
- **Symptom:** A list of prices without spaces ended the command with an error that named no file,
  and 15 of 20 other files had no report.
- **Cause:** Clauses were bounded before redaction, but placeholders expanded one beyond a request's
  limit. The client's error cancelled every worker.
- **Fix:** The redacted size is checked when a file is read, so that file fails alone and nothing of
  it is sent.
- **Test:** `tests/review/test_batch.py`.
- **Cost:** None.
