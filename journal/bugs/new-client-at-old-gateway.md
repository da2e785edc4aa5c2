# The new client could not read or erase an ID such as `s3://contracts/7` at a gateway of 0.3.0

**Found by** an independent tester, a model, with `new_client_cannot_read_url_ids`.

**Cause.** An ID with an empty, `.` or `..` segment was sent only in the query, which such a gateway ignores. It answers 400.

**Fix.** After that 400, the client puts the ID in the path. A proxy could change it there, so an erasure first reads the same
path, and continues only if the reply names the ID.

**Tests.** `tests/client/test_request_paths.py`. Its earlier test required the ID in the first path, which would let a proxy
redirect the erasure. It now checks what a gateway that ignores the query reads and erases.

**Cost.** Up to two more calls at such a gateway. If all gateways are that old, erasing such an ID when it is unbound or already
erased raises `UnavailableError`, because a 404 or 410 does not name the ID.
