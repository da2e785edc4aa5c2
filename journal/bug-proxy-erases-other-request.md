# An erasure through a proxy reached another request

**Found by** an independent test of the clients, which a model wrote and ran.

**Symptom.** Behind nginx with a path prefix, `erase_request("contracts//7")` erased `contracts/7` and
succeeded.

**Cause.** The ID was only in the path, which such a proxy decodes and normalizes.

**Fix.** Reads and erasures accept `?request_id=`, which proxies keep, and the client always sends it. It
also puts the ID in the path, for gateways of 0.3.0, unless a proxy would change it. A path that names
another ID than the query gets 400. So does a DELETE with an unescaped `/` and no query, which is what such
a proxy makes of an older client's call. Rejecting slashes alone would not do: `a/../b` arrives as `b`.

**Tests.** `test_client_erases_only_its_id_through_a_proxy_that_normalizes_paths` and
`test_ambiguous_id_erases_nothing` in `tests/api/test_requests.py`. Reproduction:
`clients/proxy_erases_other_request`.

**Cost.** For an ID with an empty, `.` or `..` segment, the new client needs upgraded gateways. A caller
that uses only the path stays exposed if the proxy leaves no slash, as for `/b` or `a/../b`: the gateway
receives exactly the call that erases `b`.

`tests/api/test_requests.py::test_path_alone_erases_only_its_id_through_a_proxy_that_normalizes_paths`, expected to fail, shows the
remainder: a `DELETE` of `/b` or `a/../b` without the query.
