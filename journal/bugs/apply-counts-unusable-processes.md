# `apply` relied on processes that could not do their part

**Found by** an independent test of the operator's tools, which a model wrote and ran.

| Script | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| `move_beside_old_share_stops_network` | Moving two signers beside one with an old share stopped the network, and no inventory could be applied afterwards. | The check counted every signer that responds. | It counts those for which a gateway reports no error. |
| `renewed_keyless_signers_stop_network` | With `--renew` for two signers that had lost their keys, a third restarted and waited for them. | The plan expected every assigned signer to start. | The check is repeated once the machines have reported their keys, before any restart. The error names `--reshare`. |
| `switching_all_ledger_gateways_stops_network` | Making every ledger gateway light left them without a source, so the new one could not be listed. | Only addresses were checked. | One running gateway must keep its ledger, and every inventory needs one. |
| `retiring_last_running_ledger_gateway` | The last running ledger gateway could be retired beside a light one. | The light one counted as a successor, though it was ready only through the other. | The successor needs a ledger. |
| `two_lost_log_members_cannot_move` | Two lost members of five could not be replaced: together was refused, and one alone waited for the other's machine. | The limit was one move for any number of members. | A minority may move. The new members rejoin before the others restart. |

**Tests.** The last four of `tests/deploy/test_moves.py`, `tests/deploy/test_gateway_retirement.py`, and `test_no_signer_restarts_if_it_would_wait_for_those_without_keys`
in `tests/deploy/test_start_order.py`.

**Cost.** A move is also refused while a signer that it needs is catching up or has a wrong clock.
