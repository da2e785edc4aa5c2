# The upgraded operator cannot change keys or erase until a gateway is upgraded (open)

**Found by** an independent tester, a model, with `v3/key_revoke_fails_before_gateway_upgrade`.

**Cause.** Gateways of 0.3.0 report no fingerprints of their secret. After a rotation, decrypting the tenants proves only one of
its generations, so the command refuses.

**Open.** No fix was tried: accepting an unchecked secret was the worse bug. Upgrade one gateway first, or use the command of
0.3.0.

**Test.** `tests/deploy/test_keyrings.py::test_correct_secret_is_accepted_before_any_gateway_is_upgraded[1]`, expected to fail.
