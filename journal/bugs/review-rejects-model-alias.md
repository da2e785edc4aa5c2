# `venire review --model venire` failed

**Found by** an independent tester, a model, as a lead.

**Symptom.** "The network has no model='venire'", although `infer` and every route accept that alias of the tenant's default.

**Cause.** A review resolves its model itself, from the list of models, which has no alias.

**Fix.** The alias selects the default unless a model has that name, as at the gateways.

**Test.** `test_model_alias_selects_the_default_unless_a_model_has_that_name` in `tests/review/test_certification.py`.

**Cost.** None.
