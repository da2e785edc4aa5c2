# After `set-name`, earlier answers failed `--model NAME`

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** A retry with the new name got the stored answer, which `venire infer` and `venire verify` rejected.

**Cause.** The verifier knew only the name in the policy of the answer's own epoch.

**Fix.** It also accepts the name that a later signed header's policy gives the same model ID. The client
fetches the latest round only after a mismatch, and `venire verify` reads the export's last round.

**Test.** `test_earlier_answer_verifies_under_the_new_name_of_its_model` in
`tests/system/test_model_changes.py`. Reproduction: `operations/set_name_rejects_answers`.

**Cost.** Up to three more calls after a mismatch. A review bundle holds no later round, so it still
needs the earlier name or the ID.
