"""A connection from a command to the replica whose certificate it holds."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from venire.replica.config import ReplicaConfig
from venire.replica.peers import OutboundPeer, PeerBudget
from venire.transport.dialing import parse_address
from venire.transport.revocation import RevocationSet
from venire.transport.tls import create_client_context, format_identity


@asynccontextmanager
async def connect_to_replica(config: ReplicaConfig, role: str) -> AsyncIterator[OutboundPeer]:
    _, peer = await asyncio.get_running_loop().create_connection(
        lambda: OutboundPeer(lambda share: None, PeerBudget(), RevocationSet(config.tls.ca_path)),
        *parse_address(config.peer_listen_address),
        ssl=create_client_context(config.tls),
        server_hostname=format_identity(role, config.name),
    )
    try:
        yield peer
    finally:
        peer.abort()
