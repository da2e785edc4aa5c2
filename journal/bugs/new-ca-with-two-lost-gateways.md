# After `rotate ca`, an `apply` that omitted two lost gateways failed once

**Found by** an independent tester, a model, with `new_ca_with_two_lost_gateways`.

**Cause.** Each retirement rotated the gateway secret, which needs a certificate of the new CA for the other, still listed
gateway. Without a new CA, that gateway was sent a secret just before its own retirement.

**Fix.** `apply` unlists all retired gateways in one policy, revokes their certificates, and rotates once.

**Test.** `tests/deploy/test_authority_change.py::test_secret_is_rotated_only_after_every_lost_gateway_is_unlisted`.

**Cost.** None.
