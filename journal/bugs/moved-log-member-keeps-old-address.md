# etcd kept the old address of a moved log member

**Found by** an independent test of the operator's commands, which a model wrote and ran.

**Symptom.** After two members had changed their addresses, the crash of the third stopped the network.

**Cause.** A member that kept its disk restarted without changing etcd's membership. It worked only by
dialing a member that had not moved.

**Fix.** A starting member reads the quorum's membership. If that lacks its peer URL, it rejoins as a
member with a lost disk does. This also repairs an earlier move, at the member's next restart.
`deploy apply` [moves one member at a time](moves-stop-the-network.md).

**Test.** `tests/log/test_etcd_addresses.py`. Reproduction: `operations/log_address_change_breaks_quorum`.
Its edit is now refused, so a copy applies one move at a time, with the check unchanged.

**Cost.** A moved member copies the log again.
