"""A gateway's configuration."""

from pathlib import Path
from typing import Annotated

from msgspec import Meta, Struct

from venire.replica.config import ReplicaConfig
from venire.transport.dialing import parse_address


class HttpsFiles(Struct, frozen=True):
    certificate_path: Path
    key_path: Path


class GatewayConfig(ReplicaConfig, frozen=True, kw_only=True):
    # Where clients connect. Without `https`, it must be a loopback address.
    api_listen_address: str
    https: HttpsFiles | None = None
    # The tenants file of a network under rules version 2. It is ignored once the log has tenants.
    tenants_path: Path | None = None
    # Where nodes connect.
    node_listen_address: str
    # 32 random bytes per generation, equal at every gateway. Stored answers need them to be read.
    secret_path: Path
    # Holds `<model ID in hex>.model` for each model of the policy except the shipped one.
    model_directory: Path | None = None
    # The budget for sending tasks and models directly while a cache could carry them. It saves
    # a round trip, so raise it if the uplink has room: docs/caches.md.
    max_direct_mbit_s: Annotated[float, Meta(ge=0)] = 0
    # Where HTTP caches other than volunteers' pull ciphertext: docs/caches.md.
    origin_listen_address: str | None = None
    # False for a light gateway, which reads through the others. The policy must agree.
    has_ledger: bool = True
    # Child processes that share the client connections: HTTP, TLS and encoding.
    frontend_count: Annotated[int, Meta(ge=1, le=64)] = 3
    # Child processes that share the node connections and their TLS work.
    relay_count: Annotated[int, Meta(ge=1, le=64)] = 3
    # Ignored. Configuration files of version 1 may have this table.
    scheduling: dict[str, float | bool] | None = None

    def __post_init__(self) -> None:
        super().__post_init__()
        parse_address(self.api_listen_address)
        parse_address(self.node_listen_address)
        if self.origin_listen_address is not None:
            parse_address(self.origin_listen_address)
