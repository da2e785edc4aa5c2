# One tenant's deletions of unused IDs delayed another's while a gateway was down

**Found by** an independent test, which a model ran.

**Symptom.** With one gateway down, 8,000 `DELETE` calls for unused IDs delayed another tenant's to 17.6 s, or it got 503.
One such call alone took 7 s, where the manual said 5 s.

**Cause.** All tenants share the queue of [keys to ask the gateways about](deletion-misses-unbound-requests.md). Each pass waited 2 s
for the missing gateway, and then took the 512 keys of one query, although it sent none.

**Fix.** A pass that can send no query answers every waiting key. The manual states the 7 s.

Another tester, a model, measured 10 s just after a gateway had hung (`deletion_exceeds_7_s_when_gateway_hangs`): a call waited 3 s behind a query
to it, and then 2 s for its return. A call now waits 2 s in all, and then binds a tombstone, also if the queue alone took that long.

**Tests.** `test_deletions_do_not_queue_for_queries_while_a_gateway_is_down` and `test_deletion_behind_a_query_to_a_hung_gateway_takes_at_most_7_s` in `tests/gateway/test_tombstones.py`.

**Script.** `probes/deletions_of_unused_ids_block_other_tenants`: 5.7 s after the fix, and 7.1 s with `--control` (one run each). Before it, the delay varied from run to run.

**Cost.** Tombstones are appended in larger bursts, within each tenant's rate limit. With all gateways up, tenants still share about 5,000 keys a second.
