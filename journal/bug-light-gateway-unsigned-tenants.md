# A light gateway took the tenants on its source's word

**Found by** the model that wrote [tenant leases](tenant-leases.md), which left it open.

**Symptom.** A compromised source could make a light gateway accept API keys that the operator never created.

**Cause.** The light gateway decrypted the `ChangeTenants` that its source sent, and checked no signature.

**Fix.** It verifies the present operator key's signature. An entry without that must be a valid entry of a round that the
beacon has signed, which it fetches from its source. It answers 503 until either holds. Accepting an earlier key's
signature would not do, because a key is rotated when it has leaked. Demanding the present key would stop the light
gateways of every network that has rotated and not changed a tenant since.

**Still open.** A source can replay an earlier entry, or, in a network that began with tenants files, omit the entry and
forge a file. A signed round proves that an entry was valid, and not that it is the latest. Remembering the latest round
would not survive a restart, nor stop a source that withholds a change. Proving that no later entry exists takes every
round, which is what a light gateway exists to avoid, or the entry's hash in the signed header, which is a new header
format for every verifier. The source can itself do all that a forged key allows.

**Tests.** `tests/gateway/test_light_tenants.py`. `test_light_gateway_rejects_earlier_tenants` is expected to fail. There is
no script.

**Cost.** One signature check per change of the tenants. If the operator key has been rotated since that change, a light
gateway starts about 0.2 s later.
