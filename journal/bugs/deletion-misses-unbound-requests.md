# A request that was unbound during its `DELETE` was stored later

**Found by** a model's reading of [the previous fix](erasure-misses-unadmitted-items.md), and shown in the simulator.

**Symptom.** `DELETE` gave 404 for a bulk item that waited at another gateway or for its admission, or for a waiting `POST`.
The request was then bound, and served for good.

**Cause.** The erasing gateway knew only the ledger and its own admitted bulk items.

**Fix.** It asks every gateway whether it holds the key: in a queue, admitted, or in an append that failed and may still land. Unless
all deny it, it binds the ID to a tombstone and erases that. The first `Accept` of a key wins, so every replica drops the text of a later
one, also from a gateway that was paused, cut off or of 0.3.0. The entry is valid under the existing rules.

A tombstone for every unbound ID needs no query, and was tried first. It made each ID that got 404 unusable, which
`test_tenant_can_neither_read_nor_bind_another_tenants_id` forbids.

**Tests.** `tests/gateway/test_tombstones.py`.

**Script.** `delete_misses_item_behind_backlog`, and a copy that deletes at another gateway.

**Cost.** A 404 takes a query and a second barrier, and a gateway sends at most 10 queries of 512 keys a second. While a listed gateway
is down or of 0.3.0, the `DELETE` of an unused ID binds it and gives 204, after up to 7 s, or 409 under rules version 1. The ledger
counts a tombstone as a refusal, so the dashboard briefly warns of one.

**Still open.** An independent test, which a model ran, found that a gateway of 0.3.0 gives 409 instead of 410 to a submission that overlaps
the `DELETE` (`tombstone_gives_409_at_earlier_release`). It reads the tombstone as another text until the `Erase` follows. That entry names
the tombstone's log position, so the two cannot be appended together. Without the tombstone, that submission would be stored after its
erasure, which is worse. `test_waiting_request_at_an_earlier_release_gets_410_from_a_tombstone` is expected to fail.
