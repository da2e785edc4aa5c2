# `infer(model="venire")` raised `VerificationError`

**Found by** a model's reading of the client. Another model then showed it with `default_model_alias_fails_verification`.

**Cause.** Gateways resolve `venire` to the tenant's default model, but the client compared it with the model's name.

**Fix.** Unless the answer's policy has a model of that name, the client pins no model for it, as for `model=None`.

**Test.** `tests/system/test_model_changes.py::test_client_accepts_the_alias_of_the_default_model`.

**Cost.** Such a reply is verified twice, from cached evidence. `venire verify --model` still needs a real name or ID.

**Offline.** A model noticed that `venire verify --model venire` rejected genuine replies without naming the cause. A certificate does not
prove which model was the tenant's default, and accepting every model would void the check. The error now says so, and asks for a name or ID
(`tests/review/test_model_alias.py`).
