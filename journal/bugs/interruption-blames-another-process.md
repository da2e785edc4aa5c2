# Ctrl-C during `infer --file` said that another process had changed the output

**Found by** an independent tester, a model, with `interrupt_blames_another_process`: 4 of 25 interruptions.

**Symptom.** The error advised another output file, with which every record is submitted again. No data was lost.

**Cause.** The blocking client only requested the call's cancellation. Its `handle_reply` was still appending on the loop's thread while the
main thread compared the file's size with the last recorded one.

**Fix.** An interrupted call of `Client` raises only once its coroutine has ended.

**Test.** `test_interrupted_call_has_ended_before_the_interruption_is_raised` in `tests/client/test_synchronous.py`.

**Cost.** Ctrl-C waits for a running `handle_reply`.
