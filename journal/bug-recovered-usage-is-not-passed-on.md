# A usage count that one gateway recovered is not passed on to another

**Found by** an independent tester, a model, which read the code. Shown in the simulator.

**Symptom.** A request is erased while its gateway A and gateway C are down. C returns and recovers the count from B. If A returns
while B is down, the request is not billed, although C has its count.

**Cause.** A gateway answers `ListErasedUsage` only with the rows that it counted from a payload.

**Still open.** No fix was attempted. A row names one witness, so that an operator can subtract all that a compromised gateway
could have falsified. Passing B's row on would list it under C alone, so a fix needs several witnesses in the message and in `by_gateway`.

**Test.** `test_erased_request_counts_if_only_a_gateway_that_recovered_its_count_answers` in `tests/gateway/test_usage.py` is expected to fail.
