# One user's `revocations.pem` stopped the others' clients

**Found by** a model's independent test of the clients, `revocations_file_locks_out_other_users`.

**Symptom.** After one call as root, other users' clients failed with "Permission denied".

**Cause.** The public CRLs were written with mode 0600, and the client required the file to be readable.

**Fix.** The mode is 0644. A client that cannot read the file warns, and relies on what the gateways report. A
server still refuses to start.

**Test.** `tests/client/test_revocations.py::test_stored_revocations_do_not_stop_the_client_of_another_user`.

**Cost.** None.

**Servers.** That mode also reached the servers' key directories, so `test_secrets_are_private_and_never_logged` failed whenever
the fuzzer had happened to send a valid CRL. The file is now public only beside a `ca.pem` that others can read or that another user owns
(`test_revocations_beside_a_private_ca_file_are_private`).
