# `Client` blocked forever after `close`, in `handle_reply` and after a fork

**Found by** a model's independent test of the clients, `clients/close_blocks_other_threads`,
`clients/handle_reply_deadlocks_client` and `clients/forked_client_hangs`.

**Symptom.** The call never returned.

**Cause.** It waited for an event loop that had stopped, was the caller itself, or had no thread in the child
process.

**Fix.** Each case raises `ClientStateError`. A lock orders every call before or after `close`. In a child
process, `close` leaves the parent's connections alone.

**Test.** `tests/client/test_synchronous.py`.

**Cost.** A call that `close` interrupts raises that error instead of `CancelledError`.
