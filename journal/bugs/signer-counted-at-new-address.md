# `policy replace-signers` counted a signer at an address where it did not run

**Found by** a model that read the command, and reproduced in a test. It has no script.

**Symptom.** A ceremony that gave three of five signers new addresses was accepted without `--force` while they ran at
their old ones. The new policy then lists too few reachable signers for the beacon.

**Cause.** The check compared names and clock keys, but gateways report the signers that they reach at the present policy's addresses.

**Fix.** A running signer counts only if it also keeps its address.

**Test.** `tests/deploy/test_signer_replacement.py`.

**Cost.** Such a change needs `--force`, even if the old and new addresses reach the same processes. `deploy apply` has its own check.
