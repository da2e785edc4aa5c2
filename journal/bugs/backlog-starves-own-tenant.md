# A backlog starved its own tenant's urgent requests

**Found by** an independent test of the request path, which a model ran.

**Symptom.** Beside a backlog for one model, bulk items for another were refused after 30 s. Interactive requests got 429.

**Cause.** A tenant's flows were served in order of creation. Its bulk and interactive requests had one share of memory.

**Fix.** The flow with the earliest deadline is first. Each of the two kinds has its own share.

**Tests.** `tests/executor/test_model_order.py`, and
`test_bulk_backlog_leaves_memory_for_the_tenants_interactive_requests` in `tests/gateway/test_admission.py`.

**Scripts.** `requests/backlog_starves_other_model`, `requests/backlog_blocks_interactive`.

**Cost.** One tenant with both kinds of backlog can hold three quarters of the 128 MiB, instead of half.
