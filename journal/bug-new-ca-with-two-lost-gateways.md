# After `rotate ca`, an `apply` that omits two lost gateways fails once (open)

**Found by** an independent tester, a model, with `v3/new_ca_with_two_lost_gateways`.

**Cause.** Each retirement rotates the gateway secret, which needs a certificate of the new CA for the other, still listed
gateway.

**Open.** No fix was tried. A repeated `apply` succeeds.

**Test.** `tests/deploy/test_authority_change.py::test_secret_is_rotated_only_after_every_lost_gateway_is_unlisted`, expected to
fail.
