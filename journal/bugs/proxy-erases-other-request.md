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

**Cost.** A path-only DELETE of `b` gets 409 if the tenant has also bound `/b`, `//b` or `./b`, which such a proxy turns into `b`
(`test_path_that_a_proxy_may_have_made_of_a_bound_id_erases_nothing`).

**Still open.** A caller that uses only the path stays exposed for `a/../b`, or for a `/b` that it never submitted. The gateway
receives, byte for byte, the call that must erase `b`, and it stores only hashes of IDs, so it cannot search for those that
normalize to `b`. Any fix must therefore reject the path-only DELETE of every ID. That is the only erasure that release 0.3.0
documents and its client sends, so all existing programs would stop erasing. It was rejected for that reason.

`tests/api/test_requests.py::test_path_alone_erases_only_its_id_through_a_proxy_that_normalizes_paths`, expected to fail, shows the
remainder: a `DELETE` of `/b` or `a/../b` without the query.
