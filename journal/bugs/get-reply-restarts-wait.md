# `get_reply` began its wait again after a restart

**Found by** a model's independent test of the clients, `clients/get_reply_restarts_wait`.

**Symptom.** It raised `UnavailableError` instead of returning `pending`.

**Cause.** Each attempt asked for the whole `wait_ms`, and so outlasted the call's timeout.

**Fix.** An attempt asks for the remaining time.

**Test.** `tests/client/test_retries.py::test_get_reply_waits_only_for_the_remaining_time_after_a_restart`.

**Cost.** None.
