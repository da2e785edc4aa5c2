# Repeating a command raised the reference size

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** A repeated first `apply` or `invite reissue` logged a second set of invites. The first set
existed in no file but counted, so that 8 of 10 planned nodes answered nothing.

**Cause.** The invites were logged before they were stored, and the ledger lets a reissue replace an
invite that has already ended.

**Fix.** The invites are stored in `pending-invites/`, under a hash of the arguments, until they are
delivered. A repetition submits the same ones, which the ledger has applied already. A gateway also refuses
to append a reissue of ended invites that would raise the reference size. That is no rule of the ledger,
so stored logs replay unchanged.

**Tests.** `test_repeated_commands_add_no_invite` in `tests/system/test_repeated_commands.py`, and
`test_next_apply_completes_or_undoes_an_interrupted_one` in `tests/faults/test_deployment.py`. Reproductions:
`operations/repeated_apply_doubles_invites`, `operations/repeated_reissue_raises_reference_size`.

**Cost.** `invite issue` and `reissue` write to the operator's directory, and wait for its lock.
