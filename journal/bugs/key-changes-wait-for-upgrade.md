# The upgraded operator could not change keys or erase until a gateway was upgraded

**Found by** an independent tester, a model, with `key_revoke_fails_before_gateway_upgrade`.

**Cause.** Gateways of 0.3.0 report no fingerprints of their secret. After a rotation, decrypting the tenants proves only one of
its generations, and the command demanded all.

**Fix.** A change of the tenants is encrypted with the latest proven generation, which may be the one that encrypted them
before. No unchecked secret encrypts anything. Delivering secrets to gateways still needs every generation proven.

**Tests.** `tests/deploy/test_keyrings.py`.

**Cost.** If no tenant has changed since the last rotation, the change is under a replaced secret until the next one after
a gateway's upgrade. A retired gateway could read a changed setting or a new key's hash from it. Creating a tenant is
refused in that state.
