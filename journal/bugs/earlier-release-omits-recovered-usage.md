# A gateway of 0.3.0 omits recovered usage counts (open)

**Found by** an independent tester, a model, with `earlier_release_omits_recovered_usage`.

**Symptom.** During an upgrade, a gateway of 0.3.0 reported 0 of 5 requests that an upgraded gateway had published as `A via B`.
Nothing is lost: upgraded ledger gateways report the right total.

**Cause.** 0.3.0 ignores `UsageRecord.witnessed_totals`.

**Not fixed.** It reads only `totals`, and attributes those to the record's writer. A count there would lose the name of its witness, so an
operator could not subtract what a compromised gateway falsified. The omission ends with that gateway's upgrade.

**Test.** `tests/gateway/test_recovered_usage.py::test_earlier_gateway_reports_recovered_counts` patches that behavior in, and is expected to fail.
