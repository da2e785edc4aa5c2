# A removed log member kept a restarted one waiting for good

**Found by** a model that read the removal of revoked members, and reproduced on real members in a test. It has no script.

**Symptom.** One of three members crashed after the check that precedes a revoked member's removal. The other two committed
the removal. The log then stayed down although the crashed member restarted and the revoked one was renewed.

**Cause.** The crashed member's log ended first, so it waited for a quorum, which needed its own vote. The removed member
reported its later end, started, learned of its removal, and exited, at every start. It would have admitted the other by reporting
an empty log, but it recognized a removal only while the others had a quorum.

**Fix.** Without a quorum, a member that may start first asks the running members for their lists. If one does not list it as a
voter, it runs etcd as a child, as it does beside a quorum, and rejoins only if that etcd was removed or is damaged. An outdated
list therefore discards nothing.

**Test.** `test_member_that_crashes_just_before_a_removal_starts_with_the_renewed_member` in `tests/log/test_revoked_members.py`.

**Cost.** A start without a quorum takes one more request per member, and up to five election timeouts if one is silent.
The log is still down from such a crash until the revoked member is renewed or moved.
