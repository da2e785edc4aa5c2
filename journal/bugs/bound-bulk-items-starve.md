# Bound bulk items are refused beside congested interactive requests

**Found by** an independent tester, a model, whose checker saw refusals of bulk items on overloaded cores while other requests were certified.
The test below reproduces that in virtual time. The checker's runs were not repeated, so it is only their likely cause.

**Symptom.** On slow nodes, a tenant sends one asynchronous bulk item a second, with a deadline of 20 s. Alone, 44 of them are certified and none
is refused. Beside five interactive requests a second of another tenant, 9 are certified, 19 get 429, and 16 are refused, which uses up their IDs.

**Cause.** A background that yields gets no capacity at a queueing delay over 500 ms. The first items find a short backlog, so they are bound
on arrival, and can no longer be shed.

**Tried.** Without that rule, 42 were certified and none was refused. But the rule has a [measured reason](../scheduler.md): even with pauses of 3 s between
their background batches, 12 gateways used the whole capacity, and `light-overload` had a p50 of 3.2 s instead of 0.9 s. So it stays. A 429 for every bulk
item during congestion would also reject those with long deadlines, and would not help the items that were bound before it.

**Fix.** All flows share one window and one [weighted fair queue](../whole-pool.md), so bulk items have a share of every batch. A window that is
smaller than a batch makes the batches rarer, which bounds the load of many gateways.

**Test.** `test_bound_bulk_item_is_not_refused_beside_congested_interactive_requests` in `tests/executor/test_bulk_starvation.py`.
