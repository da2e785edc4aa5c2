"""The operator's copy of the gateway secret, and its check against the network's."""

from collections import Counter
from contextlib import suppress
from pathlib import Path

from venire.deploy.errors import DeploymentError
from venire.deploy.network import RemoteNetwork
from venire.protocol.policy import Policy
from venire.tenancy.keyring import Keyring, UnreadablePayloadError
from venire.tenancy.secret_file import check_fingerprints, read_fingerprints, read_secrets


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
    fingerprints = read_fingerprints(policy.sealed_secrets)
    if len(fingerprints) <= policy.secret_generation:
        fingerprints = _fetch_fingerprints(network, keyring)
    check_fingerprints(path, keyring, fingerprints)
    return keyring


def _fetch_fingerprints(network: RemoteNetwork, keyring: Keyring) -> list[bytes]:
    """Return that of each generation in use, for a policy that does not list them."""
    replies, count = network.fetch_stored_tenants(), keyring.active_generation + 1
    reports = Counter(tuple(reply.secret_fingerprints[:count]) for reply in replies)
    for fingerprints, report_count in reports.items():
        if len(fingerprints) == count and 2 * report_count > reports.total():
            return list(fingerprints)
    # Decrypting the tenants proves a sole generation, so that one gateway cannot veto a change.
    latest = max(replies, key=lambda reply: reply.round)
    if count == 1:
        with suppress(UnreadablePayloadError):
            keyring.decrypt_record(latest.entry.value if latest.entry else latest.file_record)
            return [keyring.fingerprints[0]]
    raise DeploymentError(
        "cannot check gateway.secret: no majority of the gateways that respond reports the same "
        "secret. Compare their gateway.secret files, and upgrade any gateway before release 0.4.0."
    )
