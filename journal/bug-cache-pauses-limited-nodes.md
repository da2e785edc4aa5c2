# A cache can pause nodes that have a bandwidth limit

**Found.** A model found it as a tester of the nodes, with `nodes/cache_pauses_limited_nodes`. An idle node with a limit of 1 Mbit/s was out of the draws half of the time.

**Cause.** A node closes a stream after five unrequested stripes, but reopens it when a gateway names it again, every 8 s. It charges those bytes to its limit, and reports nothing.

**Fix.** Open; no fix was run. A delay before reopening would also hit honest caches, whose stripes count as unrequested when a node declines the task, and each would then add a round trip. A fix must tell these apart, and bound the bytes over all caches.

**Test.** `tests/delivery/test_cache_abuse.py::test_node_does_not_reopen_a_stream_that_sent_unrequested_stripes`.
