# `apply` could not add a light gateway to a running network

**Found by** a model, while running the `--add` variant of a tester's script, `light_gateway_needs_genesis_address`.

**Symptom.** `apply` waited at 'ready' forever, also with the script's `--control`.

**Cause.** `apply` listed a gateway only once it was ready, and a ledger gateway is a source only for a listed one. By
reading, a gateway that was made light also exited as long as the policy counted on its ledger.

**Fix.** `apply` lists new and switched light gateways before it starts any process.

**Test.** `test_new_or_switched_light_gateway_is_listed_before_it_starts` in `tests/deploy/test_light_sources.py`.

**Cost.** An interrupted `apply` can leave a listed light gateway that does not run. The next one starts or retires it.
