"""The operator's copy of the gateway secret, and its check against the network's."""

from collections import Counter
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Final

from venire.deploy.errors import DeploymentError
from venire.deploy.network import RemoteNetwork
from venire.protocol.policy import Policy
from venire.tenancy.keyring import Keyring, UnreadablePayloadError, read_record_generation
from venire.tenancy.secret_file import check_fingerprints, read_fingerprints, read_secrets

UNCHECKED_SECRET_ERROR: Final = (
    "cannot check gateway.secret: no majority of the gateways that respond reports the same "
    "secret. Upgrade the gateways, and compare their gateway.secret files."
)


def load_keyring(path: Path, active_generation: int = 0) -> Keyring:
    secrets = read_secrets(path)
    if active_generation >= len(secrets):
        raise DeploymentError(
            f"{path} lacks generation {active_generation}; copy it from a gateway first"
        )
    keyring = Keyring(secrets[0])
    for generation, secret in enumerate(secrets):
        keyring.add_secret(generation, secret)
    keyring.activate_generation(active_generation)
    return keyring


def load_checked_keyring(path: Path, network: RemoteNetwork, policy: Policy) -> Keyring:
    """Return a keyring that encrypts as the gateways do under `policy`, and is right throughout."""
    keyring = load_keyring(path, policy.secret_generation)
    if len(_list_proven_generations(path, keyring, network, policy)) <= policy.secret_generation:
        raise DeploymentError(UNCHECKED_SECRET_ERROR)
    return keyring


def load_record_keyring(path: Path, network: RemoteNetwork, policy: Policy) -> Keyring:
    """Return a keyring that encrypts with the latest generation that is known to be right.

    That is the active one, unless every gateway runs release 0.3.0 or earlier.
    """
    keyring = load_keyring(path, policy.secret_generation)
    if not (generations := _list_proven_generations(path, keyring, network, policy)):
        raise DeploymentError(UNCHECKED_SECRET_ERROR)
    keyring.activate_generation(generations[-1])
    return keyring


def _list_proven_generations(
    path: Path, keyring: Keyring, network: RemoteNetwork, policy: Policy
) -> list[int]:
    """Return those up to the active one. Raise ConfigError if any is known to be wrong."""
    fingerprints: Sequence[bytes | None] = read_fingerprints(policy.sealed_secrets)
    if len(fingerprints) <= policy.secret_generation:
        fingerprints = _fetch_fingerprints(network, keyring)
    check_fingerprints(path, keyring, fingerprints)
    return [index for index in range(policy.secret_generation + 1) if fingerprints[index]]


def _fetch_fingerprints(network: RemoteNetwork, keyring: Keyring) -> list[bytes | None]:
    """Return that of each generation in use, or None, for a policy that does not list them."""
    replies, count = network.fetch_stored_tenants(), keyring.active_generation + 1
    reports = Counter(
        tuple(reply.secret_fingerprints[:count]) for reply in replies if reply.secret_fingerprints
    )
    for fingerprints, report_count in reports.items():
        if len(fingerprints) == count and 2 * report_count > reports.total():
            return list(fingerprints)
    # Decrypting the tenants proves only the generation that encrypted them.
    latest = max(replies, key=lambda reply: reply.round)
    record, proven_generation = latest.entry.value if latest.entry else latest.file_record, None
    with suppress(UnreadablePayloadError):
        keyring.decrypt_record(record)
        proven_generation = read_record_generation(record)
    return [
        keyring.fingerprints[generation] if generation == proven_generation else None
        for generation in range(count)
    ]
