"""What a cluster's directory runs: a whole network, or only nodes of a remote one."""

from typing import Annotated, Literal

from msgspec import Meta, Struct


class NetworkSettings(Struct, frozen=True, kw_only=True):
    first_port: int
    planned_size: Annotated[int, Meta(ge=2, le=100_000)]
    gateway_count: Annotated[int, Meta(ge=1, le=25)]
    signer_count: Annotated[int, Meta(ge=1, le=15)]
    log_backend: Literal["embedded", "etcd"]
    log_member_count: Literal[1, 3, 5]
    epoch_duration_ms: int
    dishonest_share: float
    strategy: str
    gateway_overrides: tuple[str, ...]
    signer_overrides: tuple[str, ...]


class ClusterSettings(Struct, frozen=True, kw_only=True):
    version: Literal[1] = 1
    # None if the network runs elsewhere.
    network: NetworkSettings | None = None
    # Node `index` uses `invites[index]`, unless the operator's key is there to sign new ones.
    operator_directory: str | None = None
    invites: tuple[str, ...] = ()
