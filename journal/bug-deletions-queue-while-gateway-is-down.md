# One tenant's deletions of unused IDs delayed another's while a gateway was down

**Found by** an independent test, which a model ran.

**Symptom.** With one gateway down, 8,000 `DELETE` calls for unused IDs delayed another tenant's to 17.6 s, or it got 503.
One such call alone took 7 s, where the manual said 5 s.

**Cause.** All tenants share the queue of [keys to ask the gateways about](bug-deletion-misses-unbound-requests.md). Each pass waited 2 s
for the missing gateway, and then took the 512 keys of one query, although it sent none.

**Fix.** A pass that can send no query answers every waiting key. The manual states the 7 s.

**Test.** `test_deletions_do_not_queue_for_queries_while_a_gateway_is_down` in `tests/gateway/test_tombstones.py`.

**Script.** `probes/deletions_of_unused_ids_block_other_tenants`: 5.7 s after the fix, and 7.1 s with `--control` (one run each). Before it, the delay varied from run to run.

**Cost.** Tombstones are appended in larger bursts, within each tenant's rate limit. With all gateways up, tenants still share about 5,000 keys a second.
