# A rerun kept the review of the model that had the name before

- **Found by:** A model that did not write the code, in an independent test of contract review.
- **Symptom:** After the operator moved a name to a retrained model, `--model NAME` kept finished reviews of
  the old model, and used the new one for new files.
- **Cause:** The stored bundle was checked against the name that its model had at the time of the draw.
- **Fix:** A name is resolved to its current ID first, and the bundle is checked against that ID.
- **Tests:** `tests/review/test_certification.py::test_model_name_selects_its_current_model`.
- **Scripts:** `review/model_name_stale_review`.
- **Cost:** A rerun with `--model NAME` needs the network, for one request per file. With an ID, or without
  the option, it still needs none.
