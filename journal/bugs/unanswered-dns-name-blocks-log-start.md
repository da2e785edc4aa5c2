# One DNS name without replies kept log members from starting

**Found by** an independent test of the operator's tools, which a model wrote and ran.

**Symptom.** One of five log members was lost together with its name server. After the four others
restarted, too few started etcd, and nothing was certified. A member with an empty disk did not rejoin.

**Cause.** The earlier fix for such names covered only `connect_tcp`. The log's launcher connects
through asyncio's streams, grpclib and aiohttp, which resolve in the loop's thread pool. Each retry left
another lookup of the lost name there, and those of the live names timed out in the queue.

**Fix.** All four kinds of connection use `transport/resolver.py`: through `open_tcp_socket`, or
`HttpResolver` for aiohttp. grpclib has no parameter for that, so a subclass overrides its private
`_create_connection`. The test fails if a new version of grpclib stops calling it.

**Test.** `tests/log/test_unanswered_names.py`. Reproduction: `unanswered_dns_name_blocks_log_start`,
also with `--rejoin`.

**Cost.** None measured. A rejoin still takes about 30 s longer, because a new etcd resolves every
member's name itself until its own timeout.
