# A failed task of the log client went unnoticed

**Found by** a model, by reading. It has no script, and no input is known to cause such a failure.

**Symptom.** After an unexpected exception in a writer or in the member pool, the process kept running, and its
calls timed out for good.

**Cause.** Nothing awaited those tasks.

**Fix.** One task runs them together. If it fails, subscriptions end and calls raise the cause, so the role exits.

**Test.** `tests/log/test_lifetimes.py::test_failure_of_a_background_task_ends_subscriptions_and_calls`.

**Cost.** None.
