# A call with an unusable key was served as anonymous

**Found by** independent tests of the clients and of contract review, which models wrote and ran.

**Symptom.** `export` with a revoked auditor's key exited 0 and stored redacted rounds, which a valid key
never replaced. While a gateway had no lease, `GET /v1/models` marked the network's default model instead
of the tenant's, and `review` certified 4 of 12 contracts with the wrong model.

**Cause.** A public route treated a key that was invalid, or that it could not check, as no key.

**Fix.** A route declares whether its response depends on the key. The model routes and `/v1/log/rounds`
then answer 401 or 503. The other public routes ignore such a key, so probes work without a lease.
A valid key that is not an auditor's damaged an export in the same way, so `export` asks for unredacted
rounds, and gets 403 with such a key.

**Tests.** `test_invalid_key_is_not_served_as_anonymous` in `tests/api/test_tenants.py`, and
`test_key_that_cannot_be_checked_is_not_served_as_anonymous` in `tests/api/test_resource_limits.py`.
Reproductions: `clients/export_ignores_invalid_auditor_key`, and an independent tester's script.

**Cost.** A caller with an invalid key can no longer list the models. An export that is already damaged must
be repeated in a new directory.
