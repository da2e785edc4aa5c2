# `invite revoke` reported success for a key of no invite

**Found by** an independent test of the operator's commands, which a model wrote and ran. Another,
`pending_invite_after_key_rotation`, saw `invite issue` print a revoked invite.

**Symptom.** With one wrong character in the key, the command exited with 0, and the node stayed a member. After an
interrupted `invite issue` and a revocation of one of its invites, the repetition printed that invite.

**Cause.** The ledger accepts any key, because an invite that has not been logged yet must be revocable. A gateway confirms
a repeated `Issue` if its keys are known, even as revoked.

**Fix.** Given a key, `revoke` and `reissue` first submit an expired `Issue` of it. A gateway confirms that for a known key
and rejects it otherwise, and appends nothing either way, so this needs no new route and works with 0.3.0. A whole
invite must match its own secret. While a command has stored invites, a revocation leaves a marker beside them; the
repetition then prints the others, and fails with the count.

**Tests.** In `tests/system/test_repeated_commands.py`: `test_revoking_a_key_of_no_invite_fails`,
`test_revoking_an_altered_invite_fails` and `test_revoked_invite_of_an_interrupted_command_is_not_printed`.
Reproduction: `invite_revoke_accepts_unknown_key`.

**Cost.** One call per key. An invite that the log does not have can be revoked only whole.
