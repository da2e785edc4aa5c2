# A rotation during the upgrade wrote a file that 0.2.0 cannot read

**Found by** the project's changelog, which admitted it.

**Symptom.** A rotation adds a header line to `gateway.secret`, at which a gateway of 0.2.0 exits.

**Cause.** Only a sentence in the upgrade steps prevented the rotation.

**Fix.** `check_secret_rotation` refuses while a listed gateway is reported to run that release, or while
no gateway can confirm the operator's secret. Retiring a gateway checks it before it changes the policy.

**Test.** `tests/deploy/test_rotation.py`, `test_secret_is_not_rotated_while_a_gateway_cannot_read_the_new_file`.
There is no reproduction script.

**Cost.** Retiring a gateway waits for the upgrade of the others. Revoking its certificate does not.
