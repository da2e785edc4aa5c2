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

**Still open.** A busy gateway queues bulk items before their admission, and a disconnect drops those, with or without
`respond-async`. None was acknowledged. On one core that the cluster shared with a test run, 336 of 1,000 items were
still queued 0.5 s after the first line. The open call is what bounds that queue's memory, so keeping them needs a limit
of its own. That was not tried. `test_bulk_items_that_await_their_admission_outlive_their_call` is expected to fail.

**Tests.** In `tests/gateway/test_admission.py`: `test_waiting_bulk_items_are_bound_on_arrival_and_outlive_their_call`,
`test_erasure_binds_the_tenants_waiting_requests` and `test_bulk_items_without_a_quorum_are_refused_rather_than_shed`.

**Scripts.** `requests/bulk_items_are_not_bound`, `requests/missing_quorum_gives_429`,
`tenants/erase_misses_queued_bulk_items`.

**Cost.** A backlog that its caller abandons is still executed and billed. A call that is admitted
with a deadline too short for its size ends in refusals, where it used to get some 429s. `admin erase` makes one more
change. The test that runs it beside a paused gateway took 53 s in one run on two busy cores.
