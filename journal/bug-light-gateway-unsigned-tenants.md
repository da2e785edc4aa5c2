# A light gateway took the tenants on its source's word

**Found by** the model that wrote [tenant leases](tenant-leases.md), which left it open.

**Symptom.** A compromised source could make a light gateway accept API keys that the operator never created.

**Cause.** The light gateway decrypted the `ChangeTenants` that its source sent, and checked no signature.

**Fix.** It verifies the operator's signature, and answers 503 while that fails.

**Still open.** After a rotation of the operator key there is no check: any earlier key may have signed the entry, and
no policy lists those. Demanding the present key would stop the light gateways of every network that has rotated and
not changed a tenant since. A source can also replay an earlier signed entry, or, in a network that began with tenants
files, omit the entry and forge a file. Closing all three needs the entry's hash in the signed header, which is a
new header format. The source can itself do all that a forged key allows.

**Tests.** `tests/gateway/test_light_tenants.py`. The case after a rotation is expected to fail. There is no script.

**Cost.** One signature check per change of the tenants.
