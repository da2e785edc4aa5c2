# The operator encrypted the tenants with an unchecked secret

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** After a flipped bit or two overlapping rotations, `venire admin key create` exited with 0,
and every gateway answered 503 from then on.

**Cause.** The command decrypted the previous tenants with an old generation and encrypted the next with
the active one, which nothing had checked. Rotations also wrote the file without a lock.

**Fix.** `deploy/keyrings.py` checks the file before `key`, `erase`, a rotation or `deploy apply` uses it:
against the fingerprints in the signed policy, or else against those that a majority of the responding
gateways reports, or, with one generation, by decrypting the tenants. Rotations hold the
[directory's lock](operator-directory-without-lock.md). For a network that is already broken,
gateways now report the entry that they cannot decrypt, and `venire admin key reencrypt` replaces it.
That needs the wrong file: no other key decrypts the entry.

**Test.** `tests/system/test_operator_secrets.py`, `test_wrong_secret_encrypts_nothing_and_earlier_damage_is_repaired`.
Reproduction: `operations/concurrent_rotations_lose_tenants`.

**Cost.** One more call to the gateways per change. After a rotation by an earlier release, a change of
the tenants needs at least one upgraded gateway.
