# A burst of Hello messages stalled a relay

**Found.** A model found it as a tester of the nodes, with `nodes/hello_burst_stalls_relay`. 1,500 invalid `Hello` messages froze a relay for 4 s, and its honest nodes became ineligible.

**Cause.** One callback verified all signatures that had arrived together, and each again if one was invalid.

**Fix.** Open.

**Test.** `tests/gateway/test_hello_burst.py`.
