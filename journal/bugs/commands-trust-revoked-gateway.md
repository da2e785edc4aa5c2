# `export`, `status` and `admin` trusted a revoked gateway

**Found by** a model's independent test of the clients, `clients/export_ignores_revoked_certificate`.

**Symptom.** `export` sent an auditor's key to a server with a revoked certificate. `status` and `admin`
believed such a server's replies.

**Cause.** A session checks revocations only if it is given the gateways' URLs, and these commands gave none.

**Fix.** All three pass their URLs. `export` also refuses to send the key over plain HTTP outside loopback. An
auditor's export is now written with mode 0600, because only a directory that the command created was private.

**Test.** `tests/client/test_revocations.py::test_revoked_gateway_receives_no_api_key`, and
`test_export_of_an_auditor_is_private_in_an_existing_directory` in `tests/client/test_export.py`.

**Cost.** Over HTTPS with a private CA, each of these commands' sessions makes one more call to every gateway,
and waits up to 1 s unless two of them reply.
