# A large write, or a missing payload, never passed a slow link

**Found by** a model, by reading, and then shown in tests. It has no script.

**Symptom.** At 2 Mbit/s, an append of 1 MiB always failed. At 800 kbit/s, a replica never fetched the payloads
that a peer had omitted, so its requests were not taken over.

**Cause.** Both had fixed timeouts of 2 s. The log client also sent the write again after 0.5 s.

**Fix.** A member measures for how long a connection's frames have been arriving, and reports that in its
heartbeats. That time counts neither toward a write's expiry nor toward the client's timeouts. Every query of a
replica now has catch-up's timeout, which grows with the response. So that a peer cannot hold a gap open by sending
slowly, the next peer is asked after 2 s, and both transfers continue.

**A regression.** An independent tester, a model, showed with `slow_write_lands_after_erase` that such a write
could then store a text long after `admin erase` had returned. A change of tenants now restores the original
deadlines, at the member and at the client. The test is `test_change_of_tenants_ends_a_slow_write`. The script still
failed in one of two runs, with timing that fits a second cause: a write that was repeated on a new connection, before
its first heartbeat, had no deadline at all. It now waits up to 50 ms for that heartbeat, which
`test_append_on_a_new_connection_waits_for_the_clock_of_its_member` in `tests/log/test_lifetimes.py` shows.

**A second regression.** The same tester's `slow_member_is_never_left` showed that a client no longer left a member
whose link alone was slow. The resend timeout now grows only once every other member is down or has timed out too, so
a slow uplink carries a large write once per member. The test is `test_client_leaves_a_slow_link_for_a_fast_one`.

**Tests.** `tests/log/test_slow_links.py`, and `test_payload_gap_is_filled_by_a_slow_transfer` in
`tests/replica/test_slow_links.py`.

**Cost.** One more field in `Append` and `Heartbeat`. Any change of tenants, even an invalid one, fails a slow write.
 On a slow link, several peers may send the same payloads. Reads, and appends
that no write has taken yet, still time out behind a slow write.

**Resent writes.** A third tester, a model, showed with `resent_write_lands_after_erase` that a resent write carried its extended
deadline as its own, so it still landed after an erasure. A write now carries the extension separately, and a change of the tenants
ends it. Test: `test_change_of_tenants_ends_the_extension_that_a_resent_write_carries`. On one slow uplink to all members, the client
sends a large write to each of them, so its call can fail with 503 although one copy would have passed.

**Measured later,** with three etcd members behind one rate-limited proxy, one run each: an append of 1 MiB succeeded after 5.5, 11.6, 24 and
52 s at 500, 250, 125 and 60 kB/s, which is 2.6 to 3 times one copy's time. No gateway was in that test.
