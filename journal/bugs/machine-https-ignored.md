# `apply` ignored a machine's own `https` setting when it chose its trust anchor

**Found by** a model that read the code. A unit test shows the choice; it was not run on a network.

**Cause.** `Inventory.has_public_https` consulted only the shared settings, so the private CA was expected of a gateway with a
public certificate.

**Fix.** It consults each gateway's merged settings. `client.json` has one trust anchor, so that stays the private CA
unless every gateway has `https`.

**Test.** `tests/deploy/test_authority_change.py::test_public_https_in_the_settings_of_each_machine_is_trusted`.

**Cost.** None.
