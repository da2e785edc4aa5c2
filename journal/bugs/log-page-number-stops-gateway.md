# A page number of 2^53 ended a gateway

**Found by** an independent tester's script, which a model wrote and ran.

**Symptom.** An anonymous `GET /v1/log/evictions?first=9007199254740992` made the gateway exit.

**Cause.** The frontend allowed one more than the main process decodes. Encoding checks no constraint, and
a message that did not decode closed the socket between the two.

**Fix.** That value gets 400. The main process also decodes and dispatches each call alone, so any such
disagreement is logged and gives that call 503.

**Tests.** `test_call_that_the_main_process_cannot_decode_fails_alone` in
`tests/gateway/test_frontend_calls.py`, and `test_invalid_target_gets_a_problem` in
`tests/api/test_invalid_input.py`.

**Cost.** One call of the decoder per call instead of per message.
