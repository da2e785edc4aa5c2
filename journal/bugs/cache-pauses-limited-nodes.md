# A cache could pause nodes that have a bandwidth limit

**Found.** A model found it as a tester of the nodes, with `nodes/cache_pauses_limited_nodes`. An idle node with a limit of 1 Mbit/s was out of the draws half of the time.

**Cause.** A node closes a stream after five unrequested stripes, but reopens it when a gateway names it again, every 8 s. It charges those bytes to its limit, and reports nothing.

The same worked with oversized responses to the request that opens an idle connection.

**Fix.** A node keeps a byte quota for each cache. Every stripe that a gateway announces raises it, also if the node declines the task, and so do 100 bytes a second. Every received byte lowers it. While it is negative, the node opens no stream and no idle connection to that cache. Counting bytes instead of matching stripes makes the order of a stripe and its reference irrelevant, so an honest cache's debt ends when the references arrive.

**Cost.** A cache can still send one burst, and then 100 bytes a second on average, or as much again as its announced stripes. A cache in debt is asked by request, which takes one more round trip.

**Test.** `test_node_does_not_reopen_a_stream_that_sent_unrequested_stripes` and the two tests after it in `tests/delivery/test_cache_abuse.py`.
