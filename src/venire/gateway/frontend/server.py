"""Assembles the client API and serves it."""

import asyncio
import socket
from typing import Final

from venire.config import ConfigError
from venire.gateway.frontend.authentication import Authenticator
from venire.gateway.frontend.connections import HttpServer
from venire.gateway.frontend.dashboard import create_dashboard_route
from venire.gateway.frontend.inference import InferenceRoutes
from venire.gateway.frontend.monitoring import MonitoringRoutes
from venire.gateway.frontend.open_inference import OpenInferenceRoutes
from venire.gateway.frontend.openapi import create_openapi_route
from venire.gateway.frontend.operator_entries import OperatorRoutes
from venire.gateway.frontend.public_log import PublicLogRoutes
from venire.gateway.frontend.revocations import create_revocation_route
from venire.gateway.frontend.router import Router
from venire.gateway.frontend.statistics import Statistics
from venire.gateway.frontend.tls_proxy import TlsProxyPool
from venire.gateway.gateway import Gateway
from venire.protocol.api import is_loopback_host
from venire.runtime import run_together
from venire.transport.accepting import BACKLOG_SIZE, open_server_sockets
from venire.transport.dialing import parse_address

_MAINTENANCE_INTERVAL_S: Final = 0.5
# libuv accepts one connection per listening descriptor and loop iteration. On a busy loop that
# is fewer than clients open when latency rises, so the socket is watched through duplicates.
_ACCEPTS_PER_ITERATION: Final = 32
# Lets responses that are being written finish. `run_with_drain` has waited for their outcomes.
_SHUTDOWN_TIMEOUT_S: Final = 1.0


async def serve_api(
    gateway: Gateway, shipped_model_id: bytes, proxies: TlsProxyPool | None
) -> None:
    config, statistics = gateway.config, Statistics(gateway, shipped_model_id)
    authenticator = Authenticator(config.tenants_path)
    public_log = PublicLogRoutes(gateway.follower)
    routes = [
        *InferenceRoutes(gateway.requests, statistics.response_counts).list_routes(),
        *OpenInferenceRoutes(gateway.requests).list_routes(),
        *public_log.list_routes(),
        create_revocation_route(gateway.config.name, gateway.follower.peers.revocations),
        *OperatorRoutes(gateway.follower).list_routes(),
        *MonitoringRoutes(gateway, statistics).list_routes(),
        create_dashboard_route(),
    ]
    router = Router(
        [*routes, create_openapi_route(routes)],
        authenticator,
        statistics.response_counts,
        is_busy=lambda: bool(gateway.dispatcher.scheduler.requests),
    )
    server = HttpServer(router)

    async def maintain_server() -> None:
        while True:
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
            server.close_idle_connections()
            authenticator.reload_accounts()

    sockets = (
        [proxies.backend_socket] if proxies else open_loopback_sockets(config.api_listen_address)
    )
    listeners = await start_listeners(server, sockets)
    try:
        monitors = [proxies.run(gateway.requests)] if proxies else []
        await run_together(maintain_server(), public_log.run_barriers(), *monitors)
    finally:
        for listener in listeners:
            listener.close()
        server.pre_shutdown()
        await server.shutdown(_SHUTDOWN_TIMEOUT_S)


def open_loopback_sockets(address: str) -> list[socket.socket]:
    if not is_loopback_host(parse_address(address)[0]):
        raise ConfigError(
            f"api_listen_address={address!r} is not a loopback address, so API keys and texts "
            "need TLS: set https.certificate_path and https.key_path"
        )
    return list(open_server_sockets(address))


async def start_listeners(server: HttpServer, sockets: list[socket.socket]) -> list[asyncio.Server]:
    loop, listeners = asyncio.get_running_loop(), []
    for bound in sockets:
        is_unix = bound.family == socket.AF_UNIX
        create_server = loop.create_unix_server if is_unix else loop.create_server
        for copy in [bound, *(bound.dup() for _ in range(_ACCEPTS_PER_ITERATION - 1))]:
            listeners.append(await create_server(server, sock=copy, backlog=BACKLOG_SIZE))
    return listeners
