# A rejoining log member exited while it reached an isolated one (partly open)

**Found by** a model's independent test of storage, `learner_reads_stale_membership`.

**Symptom.** Of five members, one was cut off from the quorum. Another lost its disk, started etcd five times
under its removed ID, and exited.

**Cause.** A new etcd takes its ID from the first member that replies, in the order of the peer URLs, and that
member need not be current.

**Fix.** The launcher asks the same members in the same order, and starts etcd only once the first reply lists
the new ID. The member keeps running, logs whom it waits for, and rejoins when the partition ends or the isolated
member stops.

**Still open.** It does not rejoin during the partition, which the script requires. etcd must be given every
member's exact URL, and has no option for the member to ask.

**Tests.** `tests/log/test_stale_member_list.py`. `test_member_rejoins_during_the_partition` is expected to fail.
