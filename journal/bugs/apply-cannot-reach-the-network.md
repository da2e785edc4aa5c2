# `apply` needed the network that it was meant to change

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** After the only log member's certificate was revoked, `apply --renew` failed before any token.
So did a switch to or from a public HTTPS certificate.

**Cause.** `apply` first fetched the policy, and trusted only the authority of the new inventory.

**Fix.** A renewal with an unchanged inventory and no resharing continues without the policy. During a switch,
the first calls use whichever of the two authorities the gateways present.

**Tests.** `test_stopped_network_permits_only_a_renewal` and `test_gateways_switch_between_private_and_public_https`
in `tests/deploy/test_moves.py`. Reproductions: `apply_cannot_renew_revoked_log`, `public_https_cannot_be_applied`.

**Cost.** Such a renewal starts after a timeout of 30 s.
