# Without an applied inventory, a change of the CA did not notice omitted signers (partly open)

**Found by** an independent test of the operator's tools, which a model wrote and ran, with
`new_ca_without_applied_inventory_stops_network`.

**Symptom.** Two of five signers were omitted, and `applied-inventory.json` was missing. The other three restarted and waited for
good, even with `--trust-data`.

**Cause.** The new inventory supplied both the present and the remaining number of signers.

**Fix.** Without that file, the genesis file's number counts if it is larger, and `--trust-data` always covers the signers.

**Open.** If the network has gained signers since its genesis, nothing is refused, and the others wait until the command is repeated with
`--trust-data`. The present policy cannot be fetched, because no gateway has a certificate of the new CA yet. Counting every signer that ever
had a certificate would demand `--trust-data` of each healthy network that has replaced some.

**Tests.** In `tests/deploy/test_authority_change.py`, `test_omitted_signers_need_trust_data_without_an_applied_inventory`, and
`test_omitted_signers_of_a_grown_network_are_noticed_without_an_applied_inventory`, which is expected to fail.

**Cost.** Without that file, a network that has shrunk since its genesis may need `--trust-data` although no signer is lost.
