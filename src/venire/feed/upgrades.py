"""What a gateway reports about a network or a peer that is too old for it."""

from typing import Final

from venire.protocol.policy import Policy

OLD_RULES_DETAIL: Final = (
    "the network follows rules version 1, under which this release only serves stored answers; "
    "the operator must run `venire admin policy upgrade`"
)
UNFILLED_KEY_SETS_DETAIL: Final = (
    "rules version 4 starts once these replicas have filled their key sets"
)
OLD_PEER_DETAIL: Final = "runs release 0.3.0 or earlier; upgrade every process to 0.4.0 first"


def has_old_rules(policy: Policy) -> bool:
    return policy.rules_version == 1
