# A gateway's pause reset a waiting connection

**Found by** the project's own test of a paused gateway, which was then changed to connect later.

**Symptom.** A connection that was accepted just before a pause of over 10 s was reset when the gateway
continued, although its request was waiting.

**Cause.** The handshake's timeout ran during the pause, and fired before the sockets were read.

**Fix.** The listener counts that timeout in ten ticks of its loop, so a pause counts as one at most. The
idle timeout is judged as of the previous check.

**Tests.** `test_pause_of_the_listener_ends_no_handshake` in `tests/transport/test_accepting.py`.
`tests/api/test_shared_tenants.py` again connects before the pause.

**Cost.** A handshake has 90 to 100% of its timeout, and an idle connection lasts 1 s longer.
