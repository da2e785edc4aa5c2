# A gateway replaced its HTTPS certificate with an expired one

**Found by** an independent tester, a model, by reading.

**Symptom.** After an old pair was copied over the files, every new connection failed.

**Cause.** OpenSSL loads a certificate without checking its validity period.

**Fix.** The reload keeps the previous certificate and logs why. One that is not valid yet is loaded when it becomes valid.

**Test.** `tests/api/test_resource_limits.py::test_certificate_is_replaced_only_within_the_validity_of_the_new_one`.

**Cost.** None. A start still uses whatever the files hold, since there is no other certificate.
