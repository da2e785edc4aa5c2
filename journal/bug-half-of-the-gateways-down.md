# With half of the ledger gateways down, no node can return (open)

Admitted in [one-gateway.md](one-gateway.md). A node signs a use count, and believes that it has
left, only on the word of a majority of the ledger gateways.

**Why it is open.** The policy proof of [bug-node-majority-list.md](bug-node-majority-list.md) does
not extend to this. No header commits to an invite's use count in a form that a node could check,
and `roster_root` is a flat hash, so an absence can be shown only with the whole roster. Counting
only reachable gateways would let one gateway collect signatures for future counts. Neither was
built.

**What changed.** `venire node leave` now exits with 1 after 120 s instead of waiting for ever.

**Tests.** `test_node_returns_while_half_of_the_ledger_gateways_are_down` in
`tests/node/test_gateway_outages.py` is expected to fail. `tests/node/test_leave_command.py` covers
the timeout.
