# A change of the CA counted stopped processes that could confirm nothing

**Found by** an independent test of the operator's tools, which a model wrote and ran.

**Symptom.** One of five log members or signers was omitted, and another was stopped with an empty or corrupt disk. `apply` restarted
the rest, which waited for good. For the log, `--trust-data` changed nothing.

**Cause.** `join` reported only a signer whose store's directory was missing, and the count ignored the log's disks.

**Fix.** Beside an omitted one, a log member or signer counts only if it is ready. `--trust-data` covers both roles alike.

**Test.** `test_stopped_voter_beside_an_omitted_one_needs_trust_data` in `tests/deploy/test_authority_change.py`.

**Scripts.** `new_ca_beside_corrupt_signer_stops_network` and `new_ca_beside_empty_log_member_stops_network`.

**Cost.** A stopped process with a good disk must start first, or the command needs `--trust-data`.
