# A log member whose etcd could not start stayed down

**Found.** `docs/log.md` admitted the first case. A model found the second by reading. Neither has a script.

**Symptom.** etcd exited at every start until an operator deleted `data`:

- after a crash between two defragmentations, which before 3.4.38 leaves a database that is older than the
  Raft snapshot;
- if a removed member was killed after it had registered its learner. The member list then held its address,
  so it did not count as removed.

**Cause.** The launcher replaced itself with etcd on a prediction that etcd would run.

**Fix.** With a quorum of the others, the launcher first runs etcd as a child until it serves a linearizable
read. If that etcd exits, for whatever reason, the member rejoins. Without a quorum, a member whose etcd
cannot start reports an empty log, so the others start. The check of the member list is deleted.

**Tests.** In `tests/log/test_admission.py`, `test_database_older_than_the_raft_snapshot_is_replaced`,
`test_removed_member_that_was_killed_after_registering_a_learner_rejoins` and
`test_member_that_lacks_what_it_confirmed_to_the_leader_rejoins`. The first writes the old database back,
instead of racing a defragmentation.

**Cost.** One more start of etcd. Rejoining after every exit was [a bug](any-etcd-exit-removes-member.md).
