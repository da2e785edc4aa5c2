"""What a gateway reports about a network or a peer that is too old for it."""

from typing import Final

from venire.protocol.header import Header
from venire.protocol.policy import Policy

OLD_RULES_DETAIL: Final = (
    "the network follows rules version 1, under which this release only serves stored answers; "
    "the operator must run `venire admin policy upgrade`"
)
NO_VOIDS_DETAIL: Final = (
    "before rules version 4, an erasure cannot cover a submission that is not yet bound; "
    "the operator must run `venire admin policy upgrade`"
)
UNPUBLISHED_USAGE_DETAIL: Final = (
    "a request that was bound before `venire admin policy upgrade` can be erased only once its "
    "usage is published, which takes up to 10 s if its gateway is running or retired"
)
OLD_PEER_DETAIL: Final = "runs release 0.3.0 or earlier; upgrade every process to 0.4.0 first"


def has_old_rules(policy: Policy) -> bool:
    return policy.rules_version == 1


def has_voids(header: Header) -> bool:
    return header.rules_version >= 4
