# Nobody executed a restarted light gateway's backlog

**Found by** an independent test of the request path, which a model wrote and ran.

**Symptom.** After a light gateway and the ledger gateways had restarted, 936 to 1,000 of 1,000
acknowledged requests were refused by a healthy network.

**Cause.** Takeover counted any settlement of an origin as progress on all of its entries. The light
gateway had lost the texts, but certified two new requests a second.

**Fix.** Progress counts for an entry only if it certifies a request of that entry or of an older one. A
timeout for each entry by itself was rejected, because it would duplicate the tail of every honest backlog.
A gateway could still certify one request every few seconds, so it keeps an entry for at most three
quarters of the time to its deadline. A `Settle` of requests that already had outcomes is no progress.

**Tests.** `test_requests_lost_in_a_restart_are_taken_over_while_new_ones_are_certified` in
`tests/gateway/test_light.py`, and the two tests of a backlog in `tests/gateway/test_takeover.py`.
Reproductions: `requests/light_restart_orphans_requests` and `requests/rolling_restart_orphans_requests`.

**Cost.** An honest backlog may be executed twice in the last quarter of its time, or while newer
requests starve it. If every ledger gateway missed the light gateway's restart, the lost requests wait
for a quarter of their remaining time, and at most 60 s.
