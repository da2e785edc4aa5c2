# After an interruption, a removed process kept its keys

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** An interrupted `retire-gateway` could not be repeated. A gateway that an interrupted `apply`
had added, and the next inventory dropped, kept its certificate and the secret. A repeated `apply`
left the old shares of an interrupted resharing.

**Cause.** `apply` compared only with the last complete inventory, and recorded that before the machines
had finished. `retire-gateway` took the unlisting, its first step, for proof that there was no such gateway.

**Fix.** Before its first effect, `apply` adds its inventory, its renewals and its resharing to
`incomplete-apply.json`, which it deletes after every machine has finished. The next run compares with all
of those, so it completes them or, with the previous inventory, undoes them. `retire-gateway` accepts
any name that has had a certificate. Likewise, `rotate operator-key` completes an interrupted rotation and
then rotates again, because the key on disk may have leaked with the directory.

**Tests.** `test_next_apply_completes_or_undoes_an_interrupted_one` in `tests/faults/test_deployment.py`, and
`test_repeated_commands_withdraw_the_old_keys` in `tests/system/test_repeated_commands.py`. Reproductions:
`operations/retire_gateway_not_repeatable`, `operations/abandoned_gateway_keeps_access`,
`operations/interrupted_resharing_keeps_shares`.

**Cost.** One new file in the operator's directory. A repetition may rotate or reshare once more than needed.
