# A client of a cache's port took its node beyond its limits

**Found.** A model found it as a tester of the nodes, with `nodes/cache_port_ignores_limits`. One connection took a node to 7 times its CPU limit.

**Cause.** A paused cache read every request and answered it with 503. The bytes of requests were not counted.

**Fix.** Open.

**Test.** `tests/transport/test_paused_cache.py`.
