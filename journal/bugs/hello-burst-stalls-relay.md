# A burst of Hello messages stalled a relay

**Found.** A model found it as a tester of the nodes, with `nodes/hello_burst_stalls_relay`. 1,500 invalid `Hello` messages froze a relay for 4 s, and its honest nodes became ineligible.

**Cause.** One callback verified all signatures that had arrived together, and each again if one was invalid.

**Fix.** A relay verifies at most 16 signatures per iteration of its event loop, and skips those of closed connections, so the limit on handshakes bounds the work that is queued.

**Cost.** A burst of valid signatures takes one more pairing per 16. The CPU time of a burst remains, and honest `Hello` messages queue behind it.

**Test.** `tests/gateway/test_hello_burst.py`.
