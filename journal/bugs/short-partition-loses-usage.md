# A partition of a second lost usage counts

**Found by** an independent tester, a model, with the script `short_partition_loses_usage`.

**Symptom.** A tenant deleted each request once it had the answer, and a ledger gateway was cut off for about a second. Of 80 requests, every
gateway then reported 59 to 65.

**Cause.** The gateway stayed current, and replayed the rounds that it fetched, whose erased payloads were omitted. Only a catch-up made it ask the
others for their counts, so it published a position that covered those entries.

**Fix.** It also asks after any `Accept` that has bound a request and has no payload. Its links return in any order, so it repeats the query
until each ledger gateway has answered with that round applied, for at most 30 s.

**Tests.** `test_request_that_is_erased_during_a_short_partition_of_the_source_counts` and
`test_erased_request_counts_if_its_gateway_returns_while_the_others_are_down` in `tests/gateway/test_usage.py`.

**Cost.** While a ledger gateway is down, another one publishes nothing for 30 s after a catch-up. Reports include unpublished entries, except at gateways of 0.3.0.
