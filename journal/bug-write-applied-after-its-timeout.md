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

**Limits.** A proposal that etcd has already received is beyond the member's reach, and a later leader can
still commit it. That commit precedes every entry of that leader. Only an etcd that is paused before it has
proposed the write can place it after an erasure. A write has no deadline at a member of 0.3.0, nor before a
connection's first heartbeat.

**Cost.** `Append` and `Heartbeat` have one more field each, which earlier releases ignore. A write that needs
longer than `operation_timeout_s` to reach a member is now never applied.
