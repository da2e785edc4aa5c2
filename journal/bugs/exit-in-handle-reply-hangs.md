# `sys.exit()` in `handle_reply` made `Client` hang

**Found by** an independent tester, a model, with `exit_in_handle_reply_hangs`.

**Symptom.** `infer_many` waited forever after its callback raised `SystemExit`.

**Cause.** asyncio lets `SystemExit` and `KeyboardInterrupt` end `run_forever`, so the client's thread ended before the call did.

**Fix.** The thread runs the loop again, and the call raises the exception to its caller.

**Test.** `test_exit_in_handle_reply_is_raised_to_the_caller` in `tests/client/test_synchronous.py`.

**Cost.** None.
