# Concurrent reviews of equal file names lost a bundle

- **Found by:** an independent test of contract review, which a model ran:
  `review/equal_names_lose_review`.
- **Symptom:** Two commands with one output directory overwrote a bundle, or left it beside the
  other's CSV. A later review also replaced the first one's HTML and CSV.
- **Cause:** Keeping the old bundle, writing the new one and writing the reports were separate steps
  without a lock.
- **Fix:** `store_review` does all three under a lock on the bundle, and keeps the old HTML and
  CSV with their bundle.
- **Test:**
  `tests/review/test_certification.py::test_concurrent_reviews_of_equal_names_keep_every_file`.
- **Cost:** The reports of one directory are written one at a time.
