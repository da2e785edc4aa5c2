# Pipelined model requests evaded the limit on chunks in flight

**Found.** A model found it by reading the code, and the test below confirmed it. It has no reproduction script.

**Cause.** A node's `FetchModel` frees its slot, because it shows that the previous chunk has arrived. A node that did not wait for its chunks could keep megabytes in the uplink's queue, ahead of all tasks.

**Fix.** Before a relay sends a chunk, TCP must have acknowledged as many bytes as the previous one had. Otherwise it closes the link. An honest node's request acknowledges the chunk itself.

**Cost.** One system call per chunk. The check needs Linux, and a node that acknowledges what it has not received still passes it.

**Test.** `tests/delivery/test_models.py::test_node_that_pipelines_requests_gets_one_chunk`.
