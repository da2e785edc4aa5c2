# One anonymous HTTPS request ended a gateway

**Found by** an independent test of the transport, which a model wrote and ran.

**Symptom.** `GET http://[]@/`, sent in one segment with the client's last handshake message, made the
gateway exit. Three such requests ended all three.

**Cause.** Data that arrives with the end of a handshake is parsed in the listener's task. aiohttp's
parser raised `IndexError`, and the listener caught only `OSError`. A dialer had the same flaw: on the
host `gateway..invalid`, a `UnicodeError` ended it silently. A model found that by reading.

**Fix.** Any exception in a handshake, a dialer's attempt, an admission or a token lease is logged and
ends only that piece of work. An invalid absolute target gets 400, whether the parser or the request's
constructor rejects it.

**Tests.** `tests/fuzz/test_https_requests.py`, `test_exception_in_a_handshake_task_ends_only_its_connection`
in `tests/transport/test_accepting.py`, `test_dialer_continues_after_any_failure` in
`tests/transport/test_dialing.py`, and `test_defect_in_an_admission_fails_only_that_call` in
`tests/gateway/test_frontend_calls.py`. Reproduction: `transport/malformed_target_stops_gateway`.

**Cost.** The frontend uses two more private names of aiohttp, whose minor version is pinned.
