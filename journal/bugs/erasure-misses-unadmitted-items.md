# Submissions that waited at a gateway were stored after their erasure

**Found by** an independent test of [the fix for bulk items](bulk-items-not-bound.md), which a model ran. The paused
gateway was found by reading, and shown in the simulator.

**Symptom.** A tenant sent 30,000 bulk items and disconnected. After `admin erase` had returned, 36 of 60 sampled IDs were
served. A `DELETE` of an item behind a long backlog gave 404, and the item was stored later.

**Cause.** `admin erase` bound only admitted requests, but a submission also waits in the frontend, in a light gateway's
lookup, for its atomic call, for rate-limit tokens and in the admission queue. A gateway that was paused throughout
bound its admitted requests after both cutoffs. `DELETE` consulted only the ledger.

**Fix.** A submission carries the tenant's cutoff from its authentication, and admission answers 429 if the cutoff has
advanced since. That one check follows all of those waits. An erasure does not wait for a gateway whose lease has
expired, so such a gateway appends no `Accept`, and fails its unbound requests. `DELETE` binds a bulk item that its gateway
has admitted, and waits for the append.

**Tests.** In `tests/gateway/test_admission.py`: `test_erasure_rejects_items_that_await_their_admission`,
`test_erasure_rejects_only_calls_that_were_authenticated_before_it`,
`test_gateway_that_is_paused_during_an_erasure_binds_no_waiting_request` and `test_deletion_binds_a_bulk_item_behind_a_backlog`.

**Scripts.** `erase_misses_disconnected_bulk_items`, `delete_misses_item_behind_backlog`.

**Cost.** A call that overlaps `admin erase` can get 429. After a pause of 5 s, a gateway's unbound requests get 503 instead
of an answer, as new calls do. A `DELETE` at another gateway needed [a further fix](deletion-misses-unbound-requests.md).
