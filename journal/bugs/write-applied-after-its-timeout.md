# A write was applied long after its call had failed

**Found by** a model's independent test of tenants, `tenants/erase_misses_delayed_append`.

**Symptom.** A request got 503 at a gateway that was cut off from the log. Its text was stored when the
partition ended, 10 s after `admin erase` had returned.

**Cause.** The log client repeated a write until it succeeded, because only then did it know its writer's
next sequence number.

**Fix.** The client gives a write up once its last append has timed out, and takes a new writer ID. A socket
or a paused member can hold a write too, so the write carries that deadline on the member's own clock, which
the client knows from heartbeats. The member drops it afterward.

**Test.** `tests/log/test_lifetimes.py::test_append_that_timed_out_is_not_applied_after_the_outage`.

**A paused etcd.** A model noticed that an etcd which is paused before it has proposed a write can place it after
an erasure. A batch with a `ChangeTenants` now advances a key's version, and every gateway's transaction compares
that version. The member repeats a failed comparison only while the call lasts. `admin erase` changes the tenants
before it takes its second cutoff, so an earlier write is either covered or void. The test is
`test_write_in_a_paused_etcd_is_not_applied_after_a_change_of_tenants`, which delivers the transaction late itself.

**Limits.** Members of 0.3.0 neither drop nor fence a write
(`tests/compatibility/test_mixed_releases.py::test_late_write_of_an_earlier_log_member_does_not_follow_an_erasure`, expected to fail).
A [third attempt](third-attempt-unfenced.md) was at first not fenced.

**Cost.** `Append` and `Heartbeat` have more fields, which earlier releases ignore. After a change of tenants, each
member's first write takes two transactions. The deadline
first [stopped slow writes](slow-write-never-lands.md).
