"""Online backup of a running gateway or signer."""

import asyncio
import os
import shutil
from pathlib import Path
from typing import Final

from venire.errors import VenireError
from venire.replica.config import SNAPSHOT_DIRECTORY_NAME, STORE_DIRECTORY_NAME, ReplicaConfig
from venire.replica.messages import SnapshotTaken, TakeSnapshot
from venire.replica.peers import OutboundPeer, PeerBudget
from venire.transport.dialing import parse_address
from venire.transport.revocation import RevocationSet
from venire.transport.tls import create_client_context, format_identity

_SNAPSHOT_TIMEOUT_S: Final = 120.0


class BackupError(VenireError):
    """No backup was written."""


async def back_up_replica(config: ReplicaConfig, role: str, output_directory: Path) -> None:
    """Create `output_directory` as a consistent copy of the replica's `data_directory`."""
    if output_directory.exists():
        raise BackupError(f"output directory {output_directory} already exists")
    _, peer = await asyncio.get_running_loop().create_connection(
        lambda: OutboundPeer(lambda share: None, PeerBudget(), RevocationSet(config.tls.ca_path)),
        *parse_address(config.peer_listen_address),
        ssl=create_client_context(config.tls),
        server_hostname=format_identity(role, config.name),
    )
    response = await peer.send_query(TakeSnapshot(), timeout_s=_SNAPSHOT_TIMEOUT_S)
    peer.abort()
    if not isinstance(response, SnapshotTaken):
        raise BackupError(f"{config.name} took no snapshot; its log has the cause")
    output_directory.mkdir(mode=0o700, parents=True)
    shutil.move(
        config.data_directory / SNAPSHOT_DIRECTORY_NAME, output_directory / STORE_DIRECTORY_NAME
    )
    os.sync()
