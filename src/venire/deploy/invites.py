"""Creates invite strings."""

import time
from collections.abc import Sequence
from itertools import zip_longest

from venire.deploy.operator import OperatorDirectory
from venire.protocol import ed25519
from venire.protocol.authorization import sign_invite
from venire.protocol.invitation import Invitation, encode_invitation
from venire.protocol.policy import Policy


def issue_invites(
    operator: OperatorDirectory,
    policy: Policy,
    *,
    count: int,
    validity_s: float,
    replaced_keys: Sequence[bytes | None] = (),
    groups: Sequence[Sequence[int]] = (),
) -> list[str]:
    """Return invite strings that direct their holders to the gateways of `policy`.

    Each gets its index, and ends its counterpart in `replaced_keys`, by an `Issue` entry or else
    by its first join. `groups` lists positions in the result that all get theirs by one join.
    """
    keys, network_id = operator.read_keys(), operator.read_genesis().compute_network_id()
    expiry_ms = int((time.time() + validity_s) * 1000)
    invites = []
    invite_secrets = [ed25519.generate_secret_key() for _ in range(count)]
    invite_keys = list(map(ed25519.derive_public_key, invite_secrets))
    groups_by_index = {index: group for group in groups for index in group}
    for index, replaced_key in zip_longest(range(count), replaced_keys):
        invite = sign_invite(
            invite_keys[index],
            expiry_ms=expiry_ms,
            network_id=network_id,
            operator_secret=keys.operator_secret,
            replaced_key=replaced_key,
            group_keys=tuple(invite_keys[other] for other in groups_by_index.get(index, ())),
        )
        invitation = Invitation(
            network_id=network_id,
            ca_pem=keys.authority.certificate_pem,
            gateways={spec.name: spec.node_address for spec in policy.gateways},
            invite=invite,
            invite_secret=invite_secrets[index],
        )
        invites.append(encode_invitation(invitation))
    return invites
