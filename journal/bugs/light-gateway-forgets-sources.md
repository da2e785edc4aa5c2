# A restarted light gateway dialed only the genesis file's gateways

**Found by** an independent tester's script, which a model wrote and ran.

**Symptom.** Once the original ledger gateways were retired or down, a light gateway answered 503 for good
after a restart.

**Cause.** It stored no policy, so it started from the genesis file's addresses.

**Fix.** It keeps the ledger gateways' addresses in `sources-v1.json`, and dials those too until a source has
sent it an epoch.
A later script, `light_gateway_needs_genesis_address`, showed the same at the first start of a gateway that `apply`
added or made light, so `deploy join` now adds the inventory's addresses to that file.

**Tests.** `test_restarted_light_gateway_dials_the_latest_addresses` in `tests/gateway/test_light_calls.py`, and
`tests/deploy/test_light_sources.py`.

**Cost.** One small file. A light gateway without it, as at its first start after an upgrade or a manual
set-up, still needs `peers` if no address of the genesis file answers.
