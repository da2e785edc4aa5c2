# A CA bundle disabled every revocation

**Found by** a model's independent test of the clients, `ca_bundle_ignores_revocations`.

**Symptom.** With another CA first in `--ca`, the client sent its key and text to a revoked gateway.

**Cause.** TLS trusts every certificate of the file, but a CRL was checked against the first one only.

**Fix.** Any certificate of the file may sign a CRL, which then applies only to certificates that it issued.

**Test.** `tests/client/test_revocations.py::test_revoked_gateway_receives_no_api_key[True]`.

**Cost.** A new CRL takes up to one signature check for each certificate of the file.
