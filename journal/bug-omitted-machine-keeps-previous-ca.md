# `apply` reported a match while an omitted machine kept the previous CA

**Found by** an independent test of the operator's tools, which a model wrote and ran, with `omitted_machine_keeps_previous_ca`.

**Symptom.** A change of the CA omitted a signer, and was interrupted before its replacement. Applying the previous inventory then
printed no token and succeeded, although no process could reach that signer.

**Cause.** Nothing recorded which machines the change had omitted.

**Fix.** They are recorded as machines to renew, before the change of the CA counts as complete.

**Test.** `test_later_command_renews_an_omitted_machine_that_returns` in `tests/deploy/test_authority_change.py`.

**Cost.** A machine that loses only one of its processes renews the others' certificates a second time.
