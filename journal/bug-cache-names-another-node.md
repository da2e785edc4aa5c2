# A cache can direct blobs to another node

**Found.** A model found it by reading the code, and the test below confirmed it. It has no reproduction script.

**Cause.** A gateway pushes a cache's blobs to the node whose key the cache's description names, and nothing proves that this node runs the cache. The node charges those bytes to its limit until the checkers' reports exclude the cache.

**Fix.** Open; no fix was run. The node would have to confirm the cache's URL, which changes the link protocol, while caches of earlier releases must keep working.

**Test.** `tests/delivery/test_cache_abuse.py::test_cache_cannot_direct_blobs_to_another_node`.
