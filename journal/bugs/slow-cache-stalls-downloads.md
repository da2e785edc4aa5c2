# One cache or one node stalled every model download

**Found.** A model found it as a tester of the nodes, with `nodes/slow_cache_stalls_model_downloads` and `nodes/one_node_starves_model_downloads`. With one cache that declared 0.001 Mbit/s, no node got a new model. With one member that kept reconnecting, each chunk took about 2 s.

**Cause.** A chunk that a cache held went directly only within `max_direct_mbit_s`, which is 0 by default, however long the cache was busy. Requests and the four slots for direct chunks belonged to links, so a node's replaced links kept theirs.

**Fix.** A chunk goes directly once it has waited 2 s for its caches, or at once if each would take longer to send it. Requests and slots belong to a node's key.

**Cost.** A rollout that saturates its caches now also uses the gateway's uplink, with at most four chunks in flight. Each of several dishonest members can still hold a slot for 1 s per turn.

**Test.** `tests/delivery/test_model_fairness.py`.

**Second fix.** An independent test of the first, which a model ran (`slow_cache_throttles_rollout`), showed that one cache of 1.5 Mbit/s still held every
node to one chunk per 2 s, because each chunk waited anew. A cache for which a chunk has waited now counts as saturated until no chunk has found it busy
for 2 s, and no chunk waits for it meanwhile. It still serves whenever it is idle. The uplink then carries whatever the caches cannot, which costs more
egress. The test is `test_saturated_cache_does_not_delay_every_later_chunk`.
