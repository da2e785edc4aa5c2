# `infer(model="venire")` raised `VerificationError`

**Found by** a model's reading of the client. Another model then showed it with `default_model_alias_fails_verification`.

**Cause.** Gateways resolve `venire` to the tenant's default model, but the client compared it with the model's name.

**Fix.** Unless the answer's policy has a model of that name, the client pins no model for it, as for `model=None`.

**Test.** `tests/system/test_model_changes.py::test_client_accepts_the_alias_of_the_default_model`.

**Cost.** Such a reply is verified twice, from cached evidence. `venire verify --model` still needs a real name or ID.
