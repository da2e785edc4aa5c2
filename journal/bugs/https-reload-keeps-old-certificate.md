# A gateway kept its old HTTPS certificate

**Found by** an independent tester's script, which a model wrote and ran.

**Symptom.** After an ECDSA certificate was replaced by an RSA one, the gateway logged that it had loaded
it, and 30 of 30 connections still got the old one.

**Cause.** The files were loaded into the context in use. OpenSSL keeps one certificate per key type, and
clients prefer ECDSA.

**Fix.** Each certificate gets a new context, and the listener takes the current one for each connection.
The processes' own certificates are not affected, because the authority signs only elliptic-curve keys.

**Test.** `test_certificate_is_replaced_by_one_of_another_key_type` in `tests/api/test_resource_limits.py`.

**Cost.** None.
