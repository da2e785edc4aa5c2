# Open: `invite revoke` reports success for a key of no invite

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** With one wrong character in the key, the command exits with 0, and the node stays a member.

**Cause.** The ledger accepts any key, because an invite that has not been logged yet must be revocable.

**Not fixed.** A gateway cannot refuse such a key without breaking that case, and no route tells the command
whether a key is known. It needs such a route. Giving the whole invite instead of its key avoids most typing errors.

**Test.** `test_revoking_a_key_of_no_invite_fails` in `tests/system/test_repeated_commands.py`, expected to fail.
Reproduction: `t3/invite_revoke_accepts_unknown_key`.
