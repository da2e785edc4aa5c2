# The log never deleted its writers' counters (partly open)

**Found.** `journal/log.md` admitted it. It has no script.

**Symptom.** Each start of a gateway's process left two keys in etcd, or rows in SQLite, which counted
toward the quota for good.

**Cause.** A counter had to outlast every repetition of a write, and those had no time limit.

**Fix.** Writes now [expire](write-applied-after-its-timeout.md), and a client drops a writer ID after 10
idle minutes. Such IDs have a prefix. Each member deletes those whose counters it has seen unchanged for an
hour. etcd deletes them in the transactions of signers' clock readings, because a revision without a batch
would make every later trim retain one more batch. A write whose counter is gone is not acknowledged.

**Tests.** In `tests/log/test_lifetimes.py`, `test_only_idle_expiring_writers_are_deleted`,
`test_client_replaces_a_writer_id_after_the_idle_time` and `test_write_with_a_deleted_counter_is_not_acknowledged`.

**Cost.** One read an hour at each member, of at most 10,000 counters. IDs without the prefix stay, because a
client of 0.3.0 may use one at any time. A hostile gateway can still choose such IDs.

**Still open.** Deleting those is unsafe. A member of 0.3.0 takes a failed comparison for a repetition, so it would
acknowledge the next write of such a client without storing it, and no member can rule out a partitioned client or a
downgraded member. A later rules version would not help: members do not read the ledger, so they cannot see its activation, and it
does not stop a member of 0.3.0. Their number is fixed once the gateways are upgraded. The test is
`test_counter_of_an_earlier_release_is_collected`, which is expected to fail.
