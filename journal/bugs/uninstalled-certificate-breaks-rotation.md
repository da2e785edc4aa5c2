# An uninstalled certificate kept a new secret from its gateway

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** After `certificate issue` without `install`, a rotation failed, or made that gateway exit at every start.

**Cause.** The secret was sealed only to the latest certificate.

**Fix.** It is sealed to each unrevoked one. The command fails if no gateway reports the revocations.

**Test.** `test_new_secret_is_sealed_to_each_unrevoked_key` in `tests/deploy/test_operator_directory.py`.
Reproduction: `uninstalled_certificate_breaks_rotation`.

**Cost.** A leaked TLS key must be revoked before the rotation, as the manual says.
