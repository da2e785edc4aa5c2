# A retry that named an unknown model got another model's answer

**Found by** an independent tester, a model, with `v2/unknown_model_gets_other_answer`.

**Symptom.** A bound ID, sent with a retired or misspelled model name, got 200. Release 0.3.0 answers 400.

**Cause.** The fix for retries after a retirement compared no model if the policy lacked the name.

**Fix.** A frontend remembers the model that each name last had, and compares that. Any other name gets 400.

**Test.** `tests/system/test_model_changes.py::test_retry_that_names_another_unlisted_model_gets_no_outcome`.

**Cost.** A gateway that restarted after the change answers 400 to a retry under the former name, as 0.3.0 does. The model's ID
and a `GET` work.
