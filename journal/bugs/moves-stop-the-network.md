# Changed addresses stopped the network

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** One `deploy apply` that moved three signers stopped the beacon for good. One that moved
every gateway exited with 0 and stranded every node. One that moved every log member, or the only one,
started an empty log.

**Cause.** A moved process restarts at its new address before the policy lists it, and nothing counted
the processes that stay.

**Fix.** `deploy/moves.py` refuses such an inventory before any token is printed, and names the steps that
achieve it. A threshold of running signers and one ledger gateway with half of the nodes must keep their
addresses, and only one of several log members may move. Changing the policy first was rejected: it
would make the process unreachable for as long as its owner takes to run `join`.

**Test.** `tests/deploy/test_moves.py`. Reproductions: `operations/moving_signers_stops_network`,
`operations/moving_gateways_strands_nodes`, `operations/moving_log_starts_empty_log`. The last one
required the new members to start, so a copy lets a refusal skip that step, with the check unchanged.

**Cost.** Moving many processes takes several runs. A log of one member cannot change its address.
