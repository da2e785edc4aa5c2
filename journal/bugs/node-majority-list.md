# A node counted its majority against the wrong list

Found by an independent test of volunteer nodes, which a model wrote and ran. With one ledger and
one light gateway of six down, or two of four retired, a node could not return and `venire node
leave` hung.

**Cause.** A node learned that a gateway is light only from that gateway, and only a majority of the
stored list could replace that list.

**Fix.** Each `MembershipUpdate` carries the genesis, the latest signed header and its policy. The
node checks them against its network ID and counts that policy's gateways. The header must be within
5 minutes of its clock, or one gateway could replay an old, shorter list.

Reading the same code showed that a failed write of the identity was never repeated. It now is, at
each status update.

**Tests.** `tests/node/test_gateway_outages.py`. Scripts:
`nodes/light_gateway_outage_blocks_return`, `nodes/retired_gateways_strand_nodes`.

**Cost.** A trailing field of the size of two policies, which earlier releases ignore, and one
signature check per start and policy. A node whose clock is over 5 minutes wrong counts as before.
For 5 minutes after a change, a gateway can present the previous list to a starting node.
