# An invite from before a rotation of the operator key was handed out

**Found by** an independent tester, a model, with `pending_invite_after_key_rotation`.

**Cause.** A later `invite issue` with equal arguments reused the invites of an interrupted one, which a leaked copy of the
directory holds.

**Fix.** The operator key is part of the pending file's name.

**Test.** `tests/system/test_repeated_commands.py::test_invite_of_an_interrupted_command_is_not_issued_after_a_key_rotation`.

**Cost.** If the interrupted command had logged its invites, they stay valid until they expire or are revoked.
