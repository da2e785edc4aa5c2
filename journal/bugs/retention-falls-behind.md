# Retention fell behind, and delayed `admin erase`

**Found by** a model that tested tenants and had not written the code.

**Symptom.** With one gateway cut off from the log, or with 2,500 tenants, requests with a period of
5 s were still served after 45 s. Beside 12 such tenants, `admin erase` took 70 s.

**Cause.** A sweep handled one tenant at a time. It decrypted every payload once per tenant, and waited
3 s for each preceding gateway before every `Erase`.

**Fix.** One scan serves all tenants whose due periods overlap, and its entries mix their requests
(`gateway/store/tenant_sweep.py`). A gateway that finds work left after its wait does not wait again in
that sweep. Resealing follows the same rule.

**Test.** `tests/gateway/test_retention.py`. **Scripts:** `tenants/retention_stalls_behind_isolated_gateway`,
`tenants/retention_stalls_with_many_tenants`, `tenants/erase_waits_for_other_tenants`.

**Cost.** In a long sweep, two gateways can append the same erasure, which has no further effect.
A payload is still read once for each period that differs from the others by more than a sweep.
