# Adopting an inventory lost tenants, and skipped a revocation and the planned size

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** Under rules version 1, the first `apply` made every API key invalid, and `policy upgrade` then
stored no tenant. After a file-based change of the CA, it unlisted a gateway without revoking it or rotating
the secret. It also ignored `planned_size`.

**Cause.** The generated configuration lacks `tenants_path`. The pass for a new CA assumed that no gateway
outside the inventory has a certificate. The size was compared only with an applied inventory.

**Fix.** `join` keeps a previous `tenants_path` while that file exists. The pass for a new CA leaves every
gateway that has had a certificate to the ordinary pass, which retires it. Without an applied inventory,
the size is compared with the policy.

**Test.** `test_network_that_files_have_changed_adopts_an_inventory` in `tests/faults/test_deployment.py`.
Reproductions: `adoption_drops_tenants_file`, `stale_ca_marker_skips_revocation`,
`adoption_ignores_planned_size`.

**Cost.** None.
