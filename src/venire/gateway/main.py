"""Starts a gateway and its child processes, other than its archive."""

import socket
from collections.abc import Callable, Coroutine
from typing import Any

from venire.feed.lease import Lease
from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.relay import fork_relays
from venire.gateway.frontend.server import fork_frontends
from venire.gateway.gateway import ChildProcesses, Gateway
from venire.gateway.monitoring.response_counts import ResponseCounts
from venire.gateway.source.connection import ArchiveConnection
from venire.model.weights import read_shipped_model_id
from venire.protocol.policy import decode_genesis
from venire.replica.pools import VerifierPools
from venire.service import run_service


def serve_gateway(
    config: GatewayConfig,
    archive_socket: socket.socket | None,
    delete_former_stores: Callable[[Lease], Coroutine[Any, Any, None]],
) -> None:
    """`delete_former_stores` runs beside a gateway that has no archive."""
    network_id = decode_genesis(config.genesis_path.read_bytes()).compute_network_id()
    shipped_model_id = read_shipped_model_id()
    response_counts = ResponseCounts(config.frontend_count)
    frontend_sockets = fork_frontends(config, response_counts)
    pools = VerifierPools(config)
    relay_sockets = fork_relays(config, network_id=network_id)
    children = ChildProcesses(frontend_sockets, response_counts, pools, relay_sockets)

    async def serve() -> None:
        if archive_socket is None:
            gateway = Gateway(config, children, None, shipped_model_id)
            await gateway.run(delete_former_stores(gateway.store.lease))
            return
        archive = ArchiveConnection(config.name)
        try:
            await archive.connect(archive_socket)
            await Gateway(config, children, archive, shipped_model_id).run()
        finally:
            await archive.stop_archive()

    run_service(serve(), name=config.name)
