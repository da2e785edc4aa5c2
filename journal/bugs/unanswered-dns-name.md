# One DNS name without replies blocked every connection

**Found by** an independent test of the transport, which a model wrote and ran.

**Symptom.** While queries for one signer's or one volunteer cache's name got no reply, no replica could
reconnect to a restarted log member, and nothing was certified.

**Cause.** `getaddrinfo` cannot be cancelled. Each timed-out attempt left a lookup in the loop's small
thread pool, and every other lookup, even of an IP address, queued behind those.

**Fix.** `transport/resolver.py` runs at most one lookup per name, in a thread of its own. An IP address
needs none. If a lookup fails temporarily or takes over 1 s, the name's last addresses are used. A
definite "no such name" discards them.

**Test.** `tests/transport/test_resolver.py`. Reproduction: `transport/unanswered_dns_name_stops_network`.

**Cost.** One short-lived thread per lookup.
