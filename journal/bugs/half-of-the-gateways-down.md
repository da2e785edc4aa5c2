# With half of the ledger gateways down, no node could return or leave (partly open)

Admitted in [one-gateway.md](../one-gateway.md). A node signed a use count, and believed that it had
left, only on the word of a majority of the ledger gateways.

**Fix.** A use count never falls, so one that a majority has confirmed stays safe to sign. A final
status now carries the count, and the node keeps it in its status file and signs it until a majority
has reported again. A node that has been leaving for 5 s asks for the roster. It believes one
gateway if a signed header, at least one epoch duration later than its request, pins a roster
without its key. A node that has not asked to leave ignores such a proof.

**Open.** A node cannot return without a majority if it does not know the present count: it left
during that outage or with an earlier release, or it lost its status file. No header commits to a
count in a form that a node could check. Adding 1 after a proven absence is unsafe, because the node
may already have been absent, and a gateway would then hold a signature for a future count. It would
need a proof of presence before every leave, which costs a roster per leave and was not built. Even
that covers only the first case, and only if the proof shows the count: a node that has not seen all of its own
memberships cannot tell which one a roster lists.

Taking one gateway's count is no fix either. With two gateways and one silent, a node cannot tell an honest gateway
beside a stopped one from a hostile gateway that is faster than the other. A signed return for a later count lets
that gateway add the stopped node after its next leave. Signing only the return on one gateway's word would admit a node
that cannot sign its leave, and signing both lets that gateway end a later membership. The whole fix is a header that
commits to the counts, or a leave that names a time. Both change the ledger's rules and the signed entries.

**Cost.** Two trailing fields, which earlier releases ignore. A roster takes 400 kB at 4,000
members, and a gateway sends at most four a second. If a node's clock is slow, by at most 5 minutes,
and it joined within that time, one gateway can confirm its departure with an earlier roster.

**Tests.** `tests/node/test_gateway_outages.py`, where
`test_node_that_left_while_half_of_the_ledger_gateways_are_down_returns` is expected to fail.
`tests/node/test_leave_command.py` covers the timeout of `venire node leave`.
