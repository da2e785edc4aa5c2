# Smaller bugs that a reading of the code and respelled inputs found

**Found by** a model that reviewed 0.3.0 and ran its commands on respelled files. None has a reproduction script, and no fix has a measurable cost.

| Symptom | Cause and fix | Test |
| --- | --- | --- |
| A new frontend's first call with several texts could be admitted in part. | Its group ID 0 counted as no group. It is compared with None. | `test_call_with_several_texts_is_admitted_as_a_whole` |
| `prune` reported success although a pending request had limited it. | It did not compare the pruned round with its target, and now exits with 1. | `test_prune_fails_if_a_pending_request_limits_it` |
| `default-model` accepted a typo. | It now checks the policy. | `test_tenant_has_its_own_default_model` |
| `--min-confidence` and `--log-members` were ignored without their companion options. | They are usage errors. | `tests/test_command_errors.py` |
| A CSV column "Request ID" was ignored, so records got generated IDs. | Spaces and hyphens in column names read as underscores. | `test_optional_column_may_be_spelled_in_words` |
| Import ignored a large `layer_norm_eps`. | The integer LayerNorm has none, so such a checkpoint is rejected. | `tests/model/test_import.py` |
| A listed model that failed its known answers ended the node. | One gateway can list any model, so the error is only logged. | `test_listed_model_that_fails_its_known_answers_does_not_end_the_node` |
| Broadcasts for a paused child grew without a bound. | The oldest beyond 4,096 are dropped. They only warm a cache. | None |
