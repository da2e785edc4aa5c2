"""Rotation of the operator key and of the gateway secret on a running network."""

import secrets
from typing import TYPE_CHECKING, Final

from venire.deploy.errors import DeploymentError
from venire.deploy.keyrings import load_checked_keyring
from venire.files import write_file_atomically
from venire.protocol import ed25519
from venire.protocol.policy import Policy
from venire.tenancy.keyring import SECRET_SIZE_BYTES
from venire.tenancy.secret_file import read_secrets, seal_secrets, write_secrets

if TYPE_CHECKING:
    from venire.deploy.changes import Administrator

# A durable policy has been in force for longer, so a gateway that lags less has seen it.
_MAX_LAG_MS: Final = 2_000


def rotate_operator_key(administrator: "Administrator") -> Policy:
    """The new key is on disk before the policy names it, so a repeated call completes it.

    The key of an interrupted call may have leaked with the directory, so it is replaced in turn.
    """
    operator, policy = administrator.operator, administrator.fetch_upgraded_policy()
    if operator.next_secret_path.exists():
        policy = _switch_to_next_key(administrator, policy)
    write_file_atomically(operator.next_secret_path, ed25519.generate_secret_key())
    return _switch_to_next_key(administrator, policy)


def _switch_to_next_key(administrator: "Administrator", policy: Policy) -> Policy:
    operator = administrator.operator
    secret = operator.next_secret_path.read_bytes()
    policy = administrator.change_policy(policy, operator_key=ed25519.derive_public_key(secret))
    operator.replace_operator_secret(secret)
    operator.next_secret_path.unlink()
    return policy


def rotate_gateway_secret(administrator: "Administrator") -> Policy:
    """Deliver a new generation to the listed gateways, and activate it once those that run have it.

    A gateway that is down finds it in the policy when it returns.
    """
    operator, network = administrator.operator, administrator.network
    policy, path = administrator.fetch_upgraded_policy(), operator.gateway_secret_path
    generations = [*read_secrets(path), secrets.token_bytes(SECRET_SIZE_BYTES)]
    generation = len(generations) - 1
    names = {spec.name for spec in policy.gateways}
    # A gateway keeps a generation that a copy of the directory delivered, even if it is not active.
    counts = [status.secret_count for status in network.fetch_statuses() if status.name in names]
    if generation < max([policy.secret_generation + 1, *counts]):
        raise DeploymentError(f"{path} lacks generation {generation}; copy it from a gateway first")
    load_checked_keyring(path, network, policy)
    revoked_numbers = network.fetch_revoked_serial_numbers(operator.ca_path)
    certificates = []
    for name in sorted(names):
        # A gateway may not have installed its latest certificate, which revokes the others.
        if not (issued := operator.read_certificates(role="gateway", name=name)):
            raise DeploymentError(f"the operator's directory has no certificate of gateway {name}")
        certificates += issued
    recipients = [item for item in certificates if item.serial_number not in revoked_numbers]
    write_secrets(path, generations)
    sealed_secrets = seal_secrets(generations, recipients)
    policy = administrator.change_policy(policy, sealed_secrets=sealed_secrets)
    network.fetch_durable_policy()
    statuses = [status for status in network.fetch_statuses() if status.name in names]
    for status in statuses:
        is_current = all(status.time_ms >= other.time_ms - _MAX_LAG_MS for other in statuses)
        if is_current and status.secret_count <= generation:
            raise DeploymentError(
                f"{status.name} has not stored the new secret, so the previous one stays active; "
                "see that gateway's log, and repeat `venire admin rotate gateway-secret`"
            )
    return administrator.change_policy(policy, secret_generation=generation)
