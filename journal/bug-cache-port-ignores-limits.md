# A client of a cache's port took its node beyond its limits

**Found.** A model found it as a tester of the nodes, with `nodes/cache_port_ignores_limits`. One connection took a node to 7 times its CPU limit.

**Cause.** A paused cache read every request and answered it with 503. The bytes of requests were not counted.

**Fix.** After a 503, a connection is not read until the pause ends. This is partial: the bytes of requests [are still not counted](bug-uploads-extend-pause.md), and a paused cache still accepts new connections and answers each once, so a client that reconnects is unbounded. `test_reconnecting_client_gets_a_bounded_number_of_responses` is expected to fail for that. Closing the port during a pause was not tried.

**Cost.** A refused connection's next request waits until up to 1 s after the pause.

**Test.** `tests/transport/test_paused_cache.py`.

A refused connection is not read, so its close goes unnoticed: a paused cache can hold up to 8,192 such descriptors until the pause
ends (`v4/cache_reconnects_ignore_limits`). That is part of the open bug, and no fix was tried.
