# `apply` ignores a machine's own `https` setting when it chooses its trust anchor (open)

**Found by** a model that read the code. A unit test shows the choice; it was not run on a network.

**Cause.** `Inventory.has_public_https` consults only the shared settings, so the private CA is expected of a gateway with a
public certificate.

**Open.** No fix was tried. Set `https` in the inventory's shared gateway settings.

**Test.** `tests/deploy/test_authority_change.py::test_public_https_in_the_settings_of_each_machine_is_trusted`, expected to fail.
