# Usage counted retries, and omitted slow appends and crashes

**Found by** independent tests of the request path and of tenants, which models ran. The manual admitted the loss in a crash.

**Symptom.** An ID that was sent to three gateways counted three times. Requests whose append took over 2 s never counted.

**Cause.** A gateway counted each newly bound key that its executor held, whichever entry had bound it. The executor
drops a request whose append is not confirmed, and a catch-up was skipped.

**First fix.** A gateway remembered the tenants and sizes of each `Accept` that it appended, and counted the keys that this entry bound.
That was memory, so a crash still lost 10 s of counts, and a restarted light gateway [billed retries](light-restart-bills-retries.md).

**Fix.** Usage is now a function of the ledger (`tenancy/bindings.py`).

- The encrypted preamble of an `Accept` holds the month and each text's size, under an empty tenant ID that earlier releases ignore. Their
  entries lack it, and are counted by their own gateways as before, so an upgrade counts nothing twice.
- Every ledger gateway counts every entry, and stores the result until the entry's gateway has published it. An erasure in between
  therefore changes nothing. After a catch-up, it scans the payloads.
- A record holds the log position that it covers, and is written by compare-and-set. A light gateway gets the values from its source.
- A report adds the unpublished entries of all gateways, so it also covers one that never returns.

A model's reading of that fix found a double count. The entries of rules version 1 share one row, which was stored up to a second before
the scan's cursor. After a crash in between, the simulator reported 8 requests instead of 5. Rows and cursor are now one write
(`test_crash_while_leaving_rules_version_1_counts_no_request_twice`).

**Erased during a catch-up.** A request that was erased while its gateway was down did not count, once that gateway published a later
position. An independent tester, a model, showed a report that fell from 200 to 1 after a lost disk. The other gateways knew the count,
so a gateway now asks them after each catch-up, before it reports or publishes. It cannot verify their word, so it checks only the
entry and its number of requests, and keeps those totals under both names. It
publishes only once every ledger gateway has answered, or after 30 s.

**Still open.** The count is lost if no gateway that has it answers within those 30 s, because the sizes were erased. An unbounded wait would stop the
publications for a whole outage, while every gateway keeps a row per `Accept` and scans them all each second. A later correction needs records that
list which entries they cover, instead of one position.

**A mixed network.** An independent tester, a model, got 497 from the only upgraded ledger gateway and 407 from the others, for at most 452 IDs.
A smaller run on seven gateways, of which one ledger gateway and one light gateway were upgraded, showed two causes:

| After | IDs | Upgraded ledger gateway | The others |
| --- | --- | --- | --- |
| 70 IDs, each at one gateway | 70 | 70 | 60 |
| 10 more, each at all gateways at once | 80 | 100 | 90 |
| The upgrade of all ledger gateways | 80 | 100 | 100 |

The difference is the light gateway's count, which it cannot publish through a source of 0.3.0. The excess is this bug in the gateways
of 0.3.0, and stays: their entries hold no sizes to recount from. Their totals were the same in both reports, so the upgraded gateway counted none twice.

No correction is possible. A record of 0.3.0 holds only totals, without IDs or a log position, and lacks what a crash or a slow append lost.
A recount from the texts would omit every erased or pruned request, so the difference between the two shows no excess.
`test_id_that_two_gateways_of_an_earlier_release_billed_counts_once`, which writes such records itself, is expected to fail.

**Tests.** `tests/gateway/test_usage.py`, whose `test_erased_request_counts_if_the_other_gateways_stay_down_for_a_minute` is expected to fail.
See also [recovered counts](recovered-usage-is-not-passed-on.md) and [short partitions](short-partition-loses-usage.md).

**Scripts.** `requests/usage_counts_concurrent_retries`, `tenants/usage_omits_delayed_requests`, `restored_gateway_discards_reported_usage`,
`pruned_usage_is_not_recovered` (the first query omitted pruned requests). A cluster of 0.3.0 with three light gateways was
also upgraded gateway by gateway, and two were then killed. Once the ledger gateways were upgraded, all six reported the exact totals.

**Cost.** About 3 bytes per request in the payload. Each ledger gateway decrypts one preamble, and writes and deletes one row, per `Accept`.
After the upgrade or a lost disk, it scans all payloads once, within its CPU budget, and publishes only after that.
After each catch-up, it sends one query of a new message type to each upgraded ledger gateway, and a report waits up to 3 s for each.
