# A light gateway took the tenants on its source's word

**Found by** the model that wrote [tenant leases](../tenant-leases.md), which left it open.

**Symptom.** A compromised source could make a light gateway accept API keys that the operator never created.

**Cause.** The light gateway decrypted the `ChangeTenants` that its source sent, and checked no signature.

**Fix.** It verifies the present operator key's signature. An entry without that must be a valid entry of a round that the
beacon has signed, which it fetches from its source. It answers 503 until either holds. Accepting an earlier key's
signature would not do, because a key is rotated when it has leaked. Demanding the present key would stop the light
gateways of every network that has rotated and not changed a tenant since.

**Earlier tenants.** That left a source free to replay an earlier entry, or, in a network that began with tenants files, to
omit the entry and forge a file. A signed round proves that an entry was valid, and not that it is the latest. The entry's
hash in the header would, but clients of 0.3.0 reject such a header.

A light gateway is connected to every ledger gateway, so each now sends it the signed round of the latest change, on
connecting and on each change. It keeps the proof with the highest round. Its source's row counts only if it is that
change, or names it in `previous_hash`. The round in the row would not do, because the source chooses it. The proof includes
the previous header, without which the entries of several rounds could pass as the last one's.

**Still open.** A source can hide a change until another ledger gateway's proof arrives, so for as long as the light gateway
reaches no other. Refusing to serve then would make light gateways fail while one ledger gateway still serves, and reading
the log costs what a light gateway exists to avoid. The source can itself do all that a hidden revocation allows.

**Tests.** `tests/gateway/test_light_tenants.py`, from `test_light_gateway_rejects_earlier_tenants` on.
`test_light_gateway_that_reaches_only_its_source_rejects_earlier_tenants` is expected to fail. There is no script.

**Cost.** One pairing check per change of the tenants, and one copy of the entry from each ledger gateway. A new message,
which only light gateways that announce it receive. A source of 0.3.0 sends none, so a change that lacks the present
operator key's signature, or is two ahead of the latest proof, causes about 0.2 s of 503 while its proof is fetched.
