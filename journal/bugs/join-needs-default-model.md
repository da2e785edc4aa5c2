# A node without the default model never joined

Found by an independent test of volunteer nodes, which a model wrote and ran. A node whose memory
limit excluded the default model stayed `joining`, and `venire node leave` hung.

**Cause.** A gateway appended a join only for a node that announced the default model, and a leave
only for a member.

**Fix.** Any listed model suffices. A leaving node needs none: it joins and then leaves, so that no
join in flight can follow a reported departure. A key that cannot join for lack of a `Rejoin` is
told that it has left.

**Test.** `tests/gateway/test_registrar_models.py`. Script: `nodes/unfit_default_model_blocks_join`.

**Cost.** A member may serve only other models than the default.
