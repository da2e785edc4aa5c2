# A busy archive aborted a gateway's new feed

**Symptom.** The archive logged "Invalid value 'LightHeartbeat'", and the gateway redialed.

**Cause.** After `OpenFeed`, a task of the archive replaces the connection's protocol. A heartbeat in the same read still reached the
decoder of the peer queries. With reads delayed by 0.3 s, a simulated gateway dialed its two sources 20 times in 5 s.

**Fix.** The gateway sends no heartbeat before the archive's first message, which only the new protocol sends. It still counts the
silent intervals, and redials after 3 s.

**Cost.** The archive gets the first heartbeat up to 0.1 s later.

**Test.** `tests/gateway/test_feed_handshake.py`.
