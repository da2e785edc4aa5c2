# After a refused `invite reissue`, a valid invite was reported as revoked

**Found by** an independent test of the operator's tools, which a model ran, with `refused_reissue_hides_valid_invite`.

**Symptom.** `invite issue` was interrupted, and a reissue of one of its invites got 409. The repeated `issue` omitted that invite.

**Cause.** A command marks the invites that it ends before it submits its entry, and a refusal left the marks.

**Fix.** A refusal removes the marks of its entry. After an interruption or a timeout they stay, because the entry may be in the log.

**Test.** `tests/system/test_repeated_commands.py::test_refused_reissue_hides_no_invite_of_an_interrupted_command`.

**Cost.** None.
