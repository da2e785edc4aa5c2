# A usage count that one gateway recovered was not passed on to another

**Found by** an independent tester, a model, which read the code. Shown in the simulator.

**Symptom.** A request is erased while its gateway A and gateway C are down. C returns and recovers the count from B. If A returns
while B is down, the request is not billed, although C has its count.

**Cause.** A gateway answered `ListErasedUsage` only with the rows that it counted from a payload.

**Fix.** It also answers with the rows that it recovered, under their witnesses. The receiver adds the sender's name, so the count is listed as
`A via B via C`, and an operator can still subtract all that one gateway could have falsified. The names must be in the policy, which
bounds what a hostile gateway can add to a record, so a count that rests on a retired gateway's word is not passed on.

At first a repeated name was rejected too. Another tester, a model, showed that successive disk losses then lost the count
(`relayed_usage_is_rejected`). Each name is now listed once (`test_count_survives_disk_losses_that_return_it_to_its_witness`).

**Tests.** `test_erased_request_counts_if_only_a_gateway_that_recovered_its_count_answers` and `test_count_with_invalid_witnesses_is_ignored`
in `tests/gateway/test_usage.py`.

**Cost.** A key of `by_gateway` can have more than two names.
