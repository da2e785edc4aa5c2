# After `rotate ca`, Go clients with the old `ca.pem` rejected the gateways

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** Prometheus reports "too many intermediates for path length constraint" until it has the new file.

**Cause.** The CA had `path_length=0`. OpenSSL exempts the self-issued certificate of its successor, and Go does not.

**Fix.** A new CA and its cross-certificate have no path length. Only the CA's key can create an intermediate, and it signs
none but its successor.

**Still open** for clients that hold a CA of 0.3.0 or earlier, and no fix is possible. The constraint is in the certificate
that they hold, and meeting it takes a gateway certificate signed by the very key that is being replaced.
A running etcd is such a client, so a change of that CA must [not stay interrupted](refused-ca-change-installs-certificates.md).

**Test.** `test_chain_of_a_new_authority_fits_the_path_length_of_the_previous_one` in
`tests/deploy/test_operator_directory.py`. The case of a released CA is expected to fail. Reproduction:
`rotated_ca_breaks_prometheus`.
