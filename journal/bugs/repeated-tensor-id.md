# A tensor call that repeated an ID waited for its deadline, and was billed twice

**Found by** an independent tester, a model, with `duplicate_tensor_id_stalls_call`.

**Cause.** The admission of a whole call assumed distinct keys, so the second item replaced the first one's request and dropped
its read.

**Fix.** A repeated key is a retry of its first item.

**Test.** `tests/gateway/test_usage.py::test_id_that_a_tensor_call_repeats_is_answered_and_counts_once`.

**Cost.** A call with a repeated ID is bound on arrival, so it cannot be shed.
