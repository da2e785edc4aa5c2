# A client of a cache's port took its node beyond its limits

**Found.** A model found it as a tester of the nodes, with `nodes/cache_port_ignores_limits`. One connection took a node to 7 times its CPU limit.

**Cause.** A paused cache read every request and answered it with 503. The bytes of requests were not counted.

**Fix.** After a 503, a connection is not read until the pause ends. An independent test of that, which a model ran (`cache_reconnects_ignore_limits`), showed that a client that reconnects was still unbounded, and that the node kept up to 8,192 of its closed sockets. The first connection in a pause now closes the port, and the node opens it again afterwards. Reading the code showed two more faults: a method other than GET got 501 without a limit during a pause, and `BlobClient` reused a connection after a 503, on which its next request stalled. Both are fixed.

On a faster core, the first script then failed with 2.1 of 1 Mbit/s: the 2 s of grace before a pause had no bound in bytes. For the cache, that time now ends at 10 s of bandwidth debt.

**Cost.** The port and refused connections return up to 1 s after the pause. If another program takes the port meanwhile, the node logs that and retries each second. The bytes of requests [are not counted](uploads-extend-pause.md).

**Test.** `tests/transport/test_paused_cache.py`, and `test_cache_port_runs_up_a_bounded_debt_in_the_grace_time` in `tests/delivery/test_cache_abuse.py`.
