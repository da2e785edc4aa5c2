# A cache could direct blobs to another node

**Found.** A model found it by reading the code, and the test below confirmed it. It has no reproduction script.

**Cause.** A gateway pushes a cache's blobs to the node whose key the cache's description names, and nothing proves that this node runs the cache. The node charges those bytes to its limit until the checkers' reports exclude the cache.

**Fix.** Before it uses such a cache, a gateway pushes 32 random bytes to the named node and requests them from the URL. That needs no new message, so caches of earlier releases pass. A URL that proxies to another node's cache port passes too, but its owner could use that port directly.

The cache of `nodes/cache_pauses_limited_nodes` names a node that does not run it, so that script's set-up now fails. A copy whose cache forwards all but the streams to a real cache node keeps its check, and passes.

**Cost.** One more request per cache and key. While a cache names it falsely, a node receives about 90 bytes a second from each gateway.

**Test.** `tests/delivery/test_cache_abuse.py::test_cache_cannot_direct_blobs_to_another_node`.
