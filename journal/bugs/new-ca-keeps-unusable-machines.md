# A change of the CA relied on a light gateway, or on a lost machine's address

**Found by** an independent test of the operator's tools, which a model wrote and ran.

| Script | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `new_ca_omits_all_ledger_gateways` | Only a light gateway got the new CA. It had no source, and `apply` waited for good. | The check counted any gateway. | It needs one with a ledger. |
| `new_ca_with_moved_machine_stops_network` | A replacement with a new `host` got the lost machine's address, could not bind it, and the others waited for it. | Machines were matched by name alone. | One with a new `host` is omitted, and joins in the following rollout. |

**Tests.** `test_new_authority_needs_a_gateway_with_a_ledger` and `test_machine_with_a_new_host_is_not_restarted_at_its_previous_one`
in `tests/deploy/test_authority_change.py`.

**Cost.** Changing a running machine's `host` together with the CA can need `--trust-data`, or two runs of `apply`.
