# `apply` reported a match while an omitted machine kept the previous CA

**Found by** an independent test of the operator's tools, which a model wrote and ran, with `omitted_machine_keeps_previous_ca`.

**Symptom.** A change of the CA omitted a signer, and was interrupted before its replacement. Applying the previous inventory then
printed no token and succeeded, although no process could reach that signer.

**Cause.** Nothing recorded which machines the change had omitted.

**Fix.** They are recorded as machines to renew, before the change of the CA counts as complete.

**Test.** `test_later_command_renews_an_omitted_machine_that_returns` in `tests/deploy/test_authority_change.py`.

**Still open** for a machine whose log member was omitted. Recording it blocked the replacement of a lost machine
(`new-ca-blocks-replacement-of-lost-machine.md`), and `apply` cannot tell a lost machine from one that has returned.
`apply --renew MACHINE` renews it. `test_later_command_renews_an_omitted_log_member_that_returns` is expected to fail.

**Cost.** A machine that loses only one of its processes renews the others' certificates a second time.
