"""A node's configuration and its durable identity."""

import os
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from venire.config import ConfigError
from venire.files import read_json, write_file_atomically
from venire.node.limits import parse_hours, parse_size
from venire.protocol import bls
from venire.protocol.authorization import sign_join
from venire.protocol.encoding import Hash, Name, Record
from venire.protocol.entries import Join
from venire.protocol.invitation import decode_invitation
from venire.transport.dialing import parse_address


class NodeConfig(Struct, frozen=True, kw_only=True):
    # Holds the private key. It is created from `invite` at the first start.
    identity_path: Path
    # Downloaded models and the status file. Its content can be deleted at any time.
    data_directory: Path
    invite: str | None = None
    # The node pauses to keep its average use of one core, and of both directions of the network
    # together, within these limits.
    cpu_limit: Annotated[float, Meta(gt=0, le=1)] = 1.0
    bandwidth_limit_mbit_s: Annotated[float, Meta(gt=0)] | None = None
    # Bounds the resident weights and scratch memory of all models: "500MB". The default is half of
    # the machine's memory.
    memory_limit: str | None = None
    # When the node works, in local time: "22:00-07:00,12:00-13:00".
    hours: str | None = None
    # Where to serve as an activation cache. It has an effect once the operator lists its URL.
    cache_listen_address: str | None = None
    # Whether to dial caches at loopback, link-local and private addresses.
    allows_private_caches: bool = False
    niceness: Annotated[int, Meta(ge=0, le=19)] = 10

    def __post_init__(self) -> None:
        self.compute_memory_limit()
        if self.hours is not None:
            parse_hours(self.hours)
        if self.cache_listen_address is not None:
            parse_address(self.cache_listen_address)

    def compute_memory_limit(self) -> int:
        if self.memory_limit is None:
            return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE") // 2
        return parse_size(self.memory_limit)


class Identity(Record, frozen=True, kw_only=True, omit_defaults=True):
    version: Literal[1]
    network_id: Hash
    ca_pem: str
    secret_key: Hash
    join: Join
    # Node addresses by gateway name.
    gateways: dict[Name, str]
    # The ledger admits a key only with the invite that it first joined with.
    has_joined: bool = False


def save_identity(path: Path, identity: Identity) -> None:
    write_file_atomically(path, msgspec.json.encode(identity))


def load_identity(config: NodeConfig) -> Identity:
    """Return the stored identity, after binding its key to `config.invite` unless it has joined.

    The key is durable before any gateway sees it, so a join can be repeated after any crash.
    """
    path = config.identity_path
    stored = read_json(path, Identity) if path.exists() else None
    if config.invite is None:
        if stored is None:
            raise ConfigError(f"{path} does not exist, so an invite is required")
        return stored
    invitation = decode_invitation(config.invite)
    if stored and stored.network_id != invitation.network_id:
        raise ConfigError(f"{path} belongs to another network than the invite")
    if stored and (stored.has_joined or stored.join.invite == invitation.invite):
        return stored
    secret_key = int.from_bytes(stored.secret_key) if stored else bls.generate_secret_key()
    identity = Identity(
        version=1,
        network_id=invitation.network_id,
        ca_pem=invitation.ca_pem,
        secret_key=secret_key.to_bytes(32),
        join=sign_join(
            secret_key,
            invitation.invite,
            network_id=invitation.network_id,
            invite_secret=invitation.invite_secret,
        ),
        gateways=invitation.gateways,
    )
    save_identity(path, identity)
    return identity
