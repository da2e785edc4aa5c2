# The new client cannot read or erase an ID such as `s3://contracts/7` at a gateway of 0.3.0 (open)

**Found by** an independent tester, a model, with `v2/new_client_cannot_read_url_ids`.

**Cause.** An ID with an empty, `.` or `..` segment is sent only in the query, which such a gateway ignores. It answers 400.

**Open.** No fix was tried: with the ID in the path, a proxy can make an erasure reach another ID, which is worse. Upgrade the
gateways before the clients.

**Test.** `tests/client/test_request_paths.py::test_gateway_that_ignores_the_query_receives_the_id`, expected to fail for that ID.
