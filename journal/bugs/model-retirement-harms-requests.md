# Retiring a model harmed earlier requests

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** `model retire` exited with 0 while acknowledged requests were pending on the model, and they
were refused at their deadlines. Afterwards, the retry of a certified request got 400.

**Cause.** Gateways bind requests until the next epoch, and the command counted them only before it
signed. The frontend resolved the model before it looked up the ID.

**Fix.** The command counts again once the change is in force. If requests are pending, it lists the
model again and fails. It also refuses to retire or rename a tenant's default model. For an unknown
model, the frontend reads the ID first, and answers 400 only if it is unbound. A rule of the ledger
would avoid the gap in the listing, but needs a new rules version and new verifiers.

**Test.** `tests/system/test_model_changes.py`. Reproductions: `operations/model_retire_strands_requests`,
`operations/retry_after_model_retire`.

**Cost.** A request that is bound during the change waits for the second one, a few seconds, and is
refused if its deadline is shorter. If the command is interrupted in between, its repetition says to add
the model again. An unknown model costs a read. The OpenAI and Open Inference routes need the model's
manifest for their response, so they still answer 404 for a retired model or a former name
(`test_tensor_retry_returns_its_outcome_after_its_model_is_renamed`, expected to fail).
