# Anonymous uploads to a cache port kept its node paused

**Found by** an independent tester, a model, with `v4/cache_uploads_pause_node`.

**Cause.** Since received bytes count towards the bandwidth limit, those that arrived during a pause added to its length without a
bound. It is a regression since 0.3.0.

**Fix.** Bytes that arrive during a pause are not charged.

**Test.** `tests/transport/test_paused_cache.py::test_requests_count_as_received_bytes_until_a_pause`.

**Cost.** As in 0.3.0, those bytes are missing from the node's traffic.
