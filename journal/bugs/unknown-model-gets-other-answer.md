# A retry that named an unknown model got another model's answer

**Found by** an independent tester, a model, with `unknown_model_gets_other_answer`.

**Symptom.** A bound ID, sent with a retired or misspelled model name, got 200. Release 0.3.0 answers 400.

**Cause.** The fix for retries after a retirement compared no model if the policy lacked the name.

**Fix.** A frontend remembers the model that each name last had, and compares that. For any other name, the ledger compares the
name that the bound model had in the round of the binding, which survives a restart. A mismatch gets 400.

**Test.** `tests/system/test_model_changes.py::test_retry_that_names_another_unlisted_model_gets_no_outcome`, and
`test_retry_under_a_retired_name_returns_its_outcome_after_a_restart` there.

**Cost.** An unknown name costs a read, and for a bound ID up to 256 epoch records. A light gateway whose source runs 0.3.0
answers 409 to such a retry.
