# A rejoining log member exited while it reached an isolated one

**Found by** a model's independent test of storage, `learner_reads_stale_membership`.

**Symptom.** Of five members, one was cut off from the quorum. Another lost its disk, started etcd five times
under its removed ID, and exited.

**Cause.** A new etcd takes its ID from the first member that replies, in the order of the peer URLs, and that
member need not be current.

**Fix.** The launcher asks the same members in the same order. If the first reply does not list the new ID within
2 s, it writes the WAL that etcd would create for that ID, and etcd then asks nobody. A first fix only waited for the
partition to end. etcd must be given every member's exact URL, and has no option for the member to ask. Removing the
isolated member would have left three voters.

**Tests.** `tests/log/test_stale_member_list.py`.

**Cost.** The launcher knows three records of etcd's WAL format. It was run with 3.4.23 and 3.5.16, and not with 3.6.
