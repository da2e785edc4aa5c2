# A usage report just after a restart lost counts

**Found by** an independent tester, a model, with the script `early_usage_query_loses_usage`.

**Symptom.** A tenant read `/v1/usage` at a gateway that had just caught up, and then deleted its latest requests. That report had 68 of 128
requests, and every later one 103.

**Cause.** The report made the gateway ask the others for erased counts before its own scan had ended, and it never asked again. The deletions
then removed payloads ahead of the scan.

**Fix.** Each step of that scan voids the answers, so the gateway publishes only after a query that followed the scan. A report waits up to 5 s for the scan.

**Tests.** `test_request_that_is_erased_between_a_report_and_the_scan_counts` and `test_report_after_a_catch_up_has_the_unpublished_counts` in
`tests/gateway/test_usage.py`.

**Cost.** A report can take 5 s longer after a catch-up.

**Still open.** During a longer scan, that gateway's reports omit the unpublished entries that it has not reached. Nothing is lost. A 503 instead
would deny all reports during the scan of the whole history that follows the upgrade. The second test's case of 8 s is expected to fail.
