"""Configuration of the log's clients and members."""

from pathlib import Path
from typing import Annotated, Final, Literal

import msgspec

from venire.protocol.limits import MAX_SIGNER_COUNT
from venire.transport.dialing import parse_address
from venire.transport.tls import TlsFiles, format_identity

LOG_IDENTITY: Final = format_identity("log")
LogBackend = Literal["etcd", "embedded"]


class LogClientConfig(msgspec.Struct, frozen=True):
    # The host and port at which each member accepts clients.
    addresses: tuple[str, ...]
    # An operation raises LogUnavailableError after this time.
    operation_timeout_s: Annotated[float, msgspec.Meta(gt=0)] = 2.0
    # The unit of the failover timeouts: a member that is silent for twice as long is avoided.
    # It should exceed two round trips to the farthest member.
    attempt_timeout_s: Annotated[float, msgspec.Meta(ge=0.05)] = 0.1
    # Appends that arrive while this many writes are in flight share the next write.
    # Raise it where the latency is distance and not load.
    max_concurrent_writes: Annotated[int, msgspec.Meta(ge=1, le=64)] = 2

    def __post_init__(self) -> None:
        if not self.addresses:
            raise ValueError("addresses must list at least one log member")
        for address in self.addresses:
            parse_address(address)


class LogPeer(msgspec.Struct, frozen=True):
    """How the other members reach an etcd member. Its certificate must list the peer host."""

    name: str
    # etcd's client and peer ports. Both admit only log members.
    etcd_address: str
    peer_address: str

    def __post_init__(self) -> None:
        parse_address(self.etcd_address)
        parse_address(self.peer_address)


class LogMemberConfig(msgspec.Struct, frozen=True, kw_only=True):
    backend: LogBackend
    name: str
    # The IP address and port on which gateways and signers are accepted.
    listen_address: str
    data_directory: Path
    # Holds the fencing state. It must be outside `data_directory`.
    state_directory: Path
    tls: TlsFiles
    # Appends fail while the database is larger than this.
    quota_size_bytes: Annotated[int, msgspec.Meta(ge=1 << 20)] = 8 << 30
    # The number of signers in the policy. A trim needs the votes of a majority of them.
    signer_count: Annotated[int, msgspec.Meta(ge=1, le=MAX_SIGNER_COUNT)] = 5
    # Trimmed records are erased from the member's files at least this often.
    erasure_interval_s: Annotated[float, msgspec.Meta(ge=1, le=23 * 3600)] = 6 * 3600

    # The remaining fields apply to etcd only. `members` includes this member.
    members: tuple[LogPeer, ...] = ()
    # The IP addresses and ports that etcd binds. Default: this member's addresses in `members`.
    etcd_listen_address: str | None = None
    peer_listen_address: str | None = None
    # At least ten round trips between members, and equal on all of them.
    election_timeout_ms: Annotated[int, msgspec.Meta(ge=100, le=50_000)] = 200

    def __post_init__(self) -> None:
        parse_address(self.listen_address)
        if self.state_directory.is_relative_to(self.data_directory):
            raise ValueError("state_directory must be outside data_directory")
        names = [member.name for member in self.members]
        if self.backend == "etcd" and (self.name not in names or len(set(names)) < len(names)):
            raise ValueError(f"members must have distinct names that include {self.name!r}")
        # A single etcd 3.4 member can acknowledge a write before it is durable.
        if self.backend == "etcd" and len(names) < 3:
            raise ValueError(f"an etcd log needs at least 3 members, got {len(names)}")

    def get_own_peer(self) -> LogPeer:
        return next(member for member in self.members if member.name == self.name)

    def get_other_peers(self) -> list[LogPeer]:
        return [member for member in self.members if member.name != self.name]

    def get_etcd_listen_address(self) -> str:
        return self.etcd_listen_address or self.get_own_peer().etcd_address

    def get_etcd_crl_path(self) -> Path:
        return self.state_directory / "etcd-crl.der"

    def get_peer_listen_address(self) -> str:
        return self.peer_listen_address or self.get_own_peer().peer_address
