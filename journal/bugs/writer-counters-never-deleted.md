# The log never deleted its writers' counters

**Found.** `journal/log.md` admitted it. It has no script.

**Symptom.** Each start of a gateway's process left two keys in etcd, or rows in SQLite, which counted
toward the quota for good.

**Cause.** A counter had to outlast every repetition of a write, and those had no time limit.

**Fix.** Writes now [expire](write-applied-after-its-timeout.md), and a client drops a writer ID after 10
idle minutes. Each member deletes the counters that it has seen unchanged for an
hour. etcd deletes them in the transactions of signers' clock readings, because a revision without a batch
would make every later trim retain one more batch. A write whose counter is gone is not acknowledged.

**Tests.** In `tests/log/test_lifetimes.py`, `test_only_idle_writers_are_deleted`,
`test_client_replaces_a_writer_id_after_the_idle_time` and `test_write_with_a_deleted_counter_is_not_acknowledged`.

**Cost.** One read an hour at each member, of at most 10,000 counters.

**Later.** At first only IDs with a prefix were deleted. A client of 0.3.0 could use its ID at any time, and a member of
0.3.0 would then have acknowledged its write without storing it. Members and clients now reject such a peer, so the
prefix is gone, and a hostile gateway can no longer choose an ID that stays.
