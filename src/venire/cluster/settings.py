"""What a cluster's directory runs: a whole network, or only nodes of a remote one."""

from typing import Annotated, Final, Literal

from msgspec import Meta, Struct

from venire.node.limits import parse_size
from venire.protocol.limits import MAX_CACHE_COUNT, MAX_SIGNER_COUNT, RULES_VERSION

# A cluster's block of ports has no room for more.
MAX_LOCAL_GATEWAY_COUNT: Final = 25
MAX_LOCAL_NODE_COUNT: Final = 100_000


def count_light_gateways(gateway_count: int) -> int:
    """Of more than 5 gateways, by default only 3 keep a ledger."""
    return gateway_count - 3 if gateway_count > 5 else 0


class NetworkSettings(Struct, frozen=True, kw_only=True):
    first_port: int
    planned_size: Annotated[int, Meta(ge=2, le=MAX_LOCAL_NODE_COUNT)]
    gateway_count: Annotated[int, Meta(ge=1, le=MAX_LOCAL_GATEWAY_COUNT)]
    signer_count: Annotated[int, Meta(ge=1, le=MAX_SIGNER_COUNT)]
    log_backend: Literal["embedded", "etcd"]
    log_member_count: Literal[1, 3, 5]
    epoch_duration_ms: int
    dishonest_share: float
    strategy: str
    gateway_overrides: tuple[str, ...]
    signer_overrides: tuple[str, ...]
    is_https: bool = False
    light_gateway_count: int = 0  # The last gateways keep no ledger.
    segments_per_committee: Literal[1, 2, 3, 6] | None = 1  # None gives each model its default.
    # In hexadecimal. The shipped model is served after these.
    model_ids: tuple[str, ...] = ()
    # The first nodes also serve as activation caches.
    cache_count: Annotated[int, Meta(ge=0, le=MAX_CACHE_COUNT)] = 0
    # The share of the nodes whose machine is `slow_machine.SLOWDOWN_FACTOR` times slower.
    slow_share: Annotated[float, Meta(ge=0, le=1)] = 0.0
    node_memory_limit: str | None = None
    rules_version: int = RULES_VERSION  # At genesis.

    def __post_init__(self) -> None:
        if self.node_memory_limit is not None:
            parse_size(self.node_memory_limit)


class ClusterSettings(Struct, frozen=True, kw_only=True):
    version: Literal[1] = 1
    # None if the network runs elsewhere.
    network: NetworkSettings | None = None
    # Node `index` uses `invites[index]`, unless the operator's key is there to sign new ones.
    operator_directory: str | None = None
    invites: tuple[str, ...] = ()
    # Where the first nodes of a fleet serve as activation caches.
    cache_addresses: tuple[str, ...] = ()
    # Unless 0, each node emulates a machine. The median one takes this per request and segment.
    segment_ms: Annotated[float, Meta(ge=0)] = 0.0
