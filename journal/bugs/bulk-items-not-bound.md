# Waiting bulk items were not bound on arrival

**Found by** independent tests of the request path and of tenants, which models ran.

**Symptom.** A disconnect dropped most items of a `/v1/bulk` call. 70% of a backlog was served after
`admin erase` had returned. Right after the loss of the quorum, bulk items got 429 instead of a refusal.

**Cause.** Only a read that did not wait bound a request early, so a waiting bulk item was bound when its
batch settled: after the erasure's cutoff, or never. One that had waited 500 ms counted as overload.

**Fix.** Admission binds every bulk item, and applies the backlog limit of `respond-async` to it. Since it cannot
be shed later, it gets 429 if it has spent half of its deadline in the gateway's queue of calls.

A waiting `POST` with a long deadline escaped an erasure in the same way. A gateway now binds a tenant's waiting requests
when its cutoff advances, and `admin erase` then advances it again. A submission that no gateway has admitted by then
counts as sent after the erasure.

A busy gateway queues bulk items before their admission, and a disconnect dropped those too: 336 of 1,000 on one shared core.
They now stay in the queue, and are admitted as if sent with `respond-async`. The open call no longer bounds their memory, so
they have a limit of their own, 256 MiB. Items behind a long backlog are [bound at the disconnect](bulk-backlog-is-refused.md).

**Tests.** In `tests/gateway/test_admission.py`: `test_waiting_bulk_items_are_bound_on_arrival_and_outlive_their_call`,
`test_bulk_items_that_await_their_admission_outlive_their_call`, `test_queued_items_of_ended_calls_have_a_memory_limit`,
`test_erasure_binds_the_tenants_waiting_requests` and `test_bulk_items_without_a_quorum_are_refused_rather_than_shed`.

**Scripts.** `requests/bulk_items_are_not_bound`, `requests/missing_quorum_gives_429`,
`tenants/erase_misses_queued_bulk_items`.

**Cost.** A backlog that its caller abandons is still executed and billed.
`admin erase` makes one more
change. The test that runs it beside a paused gateway took 53 s in one run on two busy cores.
