"""Configuration common to gateways and signers."""

from pathlib import Path
from typing import Annotated, Final, Literal

from msgspec import Meta, Struct

from venire.log.config import LogClientConfig
from venire.protocol.encoding import Name
from venire.transport.dialing import parse_address
from venire.transport.tls import TlsFiles

# Below `data_directory`.
STORE_DIRECTORY_NAME: Final = "store"
KEYS_DIRECTORY_NAME: Final = "keys"
RESTORE_DIRECTORY_NAME: Final = "incomplete-restore"


class PeerOverride(Struct, frozen=True):
    role: Literal["gateway", "signer"]
    name: Name
    address: str


class ReplicaConfig(Struct, frozen=True, kw_only=True):
    name: Name
    genesis_path: Path
    data_directory: Path
    tls: TlsFiles
    log: LogClientConfig
    # Where other gateways and signers connect.
    peer_listen_address: str
    # Addresses that replace or add to those in the policy. A replica with an empty disk needs
    # one if every replica of the genesis file has moved or been retired.
    peers: tuple[PeerOverride, ...] = ()
    # Child processes that verify signatures.
    verifier_count: Annotated[int, Meta(ge=1, le=64)] = 3
    # From rules version 4, a replica with fewer rounds starts from a checkpoint that saves it the
    # replay of as many. Replaying these takes a few seconds.
    min_skipped_round_count: Annotated[int, Meta(ge=1)] = 20_000

    def __post_init__(self) -> None:
        for address in (self.peer_listen_address, *(peer.address for peer in self.peers)):
            parse_address(address)
