# A node signed its next leave, or discarded its use count

**Found by** an independent test of [the fix for gateway outages](half-of-the-gateways-down.md), which a model ran.

| Symptom | Cause | Fix |
| --- | --- | --- |
| Upgraded gateways made a node of 0.3.0 sign the leave of its next membership, for every gateway. | A final status carried the next count in `use_count`, which that node signs. | It is in the new field `next_use_count`. |
| A second `node leave` signed that leave too. | One stored count served both joins and leaves. | The status file also has `leave_use_count`. While the node is leaving, only a majority's `active` raises it. |
| With one gateway stale and one down, a node could not return. | The lowest report of a majority replaced the stored count. | The stored count never falls. |

By reading, a gateway also reported the next count with `active` between a leave and the end of its epoch. It now reports 0.

**Tests.** In `tests/node/test_gateway_outages.py`: `test_final_status_has_no_use_count_that_an_earlier_release_would_sign`,
`test_repeated_leave_signs_no_later_use_count` and `test_stale_gateway_does_not_lower_the_stored_use_count`.

**Scripts.** `release_node_signs_next_leave`, `repeated_leave_signs_next_leave`, `stale_gateway_erases_use_count`.

**Cost.** One trailing field in `MembershipUpdate`, and one in the status file.
