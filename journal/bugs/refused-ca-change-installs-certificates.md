# A refused change of the CA left log members that could not restart

**Found by** an independent test of the operator's tools, which a model wrote and ran, with `refused_ca_change_locks_out_log_members`.

**Symptom.** On a network that 0.3.0 created, `apply` asked for `--trust-data` and exited. A log member that restarted later never returned.

**Cause.** The machines had already installed their new certificates. A running etcd keeps the previous CA, and
[rejects the new chain](new-ca-rejected-by-go-clients.md) if 0.3.0 created that CA.

**Fix.** Machines report their stopped processes first. `apply` waits for every machine's request, and refuses before it issues any certificate.

**Test.** `test_new_authority_is_refused_before_any_certificate_is_issued` in `tests/deploy/test_authority_change.py`.

**Cost.** No machine gets its certificate until all have joined. An interruption between then and the restarts still leaves
that state until `apply` is repeated, because the path length of an issued CA cannot change.
