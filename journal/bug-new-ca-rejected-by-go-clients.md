# Open: after `rotate ca`, Go clients with the old `ca.pem` reject the gateways

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** Prometheus reports "too many intermediates for path length constraint" until it has the new file.

**Cause.** The CA has `path_length=0`. OpenSSL exempts the self-issued certificate of its successor, and Go does not.

**Not fixed.** The constraint is in the certificate that those clients already hold, so no change helps an existing
network. Dropping it would help only CAs that are created later, and has not been tried.

**Test.** `test_chain_of_a_new_authority_fits_the_path_length_of_the_previous_one` in
`tests/deploy/test_operator_directory.py`, expected to fail. Reproduction: `t3/rotated_ca_breaks_prometheus`.
