# An erasure through a proxy reached another request

**Found by** an independent test of the clients, which a model wrote and ran.

**Symptom.** Behind nginx with a path prefix, `erase_request("contracts//7")` erased `contracts/7` and
succeeded.

**Cause.** The ID was only in the path, which such a proxy decodes and normalizes.

**First fix, which was not enough.** Reads and erasures accepted `?request_id=`, which proxies keep. A path-only DELETE was rejected
if it had an unescaped `/`, or if the tenant had also bound `/b`, `//b` or `./b`. But for `a/../b`, or an unbound `/b`, the gateway receives,
byte for byte, the call that must erase `b`. It stores only hashes of IDs, so it cannot search for those that normalize to `b`.

**Fix.** A DELETE requires the query, and any other form gets 400. The heuristics are deleted, and so is the client's second attempt by path.

**Tests.** `test_path_alone_erases_nothing`, `test_client_erases_only_its_id_through_a_proxy_that_normalizes_paths` and
`test_ambiguous_id_erases_nothing` in `tests/api/test_requests.py`.

**Cost.** A program that erases by path alone must change its URL. The Python client of 0.4.0 always sends the query, and keeps working.
