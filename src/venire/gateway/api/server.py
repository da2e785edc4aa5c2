"""Assembles the client API and serves it."""

import asyncio
import os
import socket
from functools import partial
from typing import Final

from venire.config import ConfigError
from venire.gateway.api.authentication import Authenticator
from venire.gateway.api.connections import HttpServer
from venire.gateway.api.dashboard import create_dashboard_route
from venire.gateway.api.https import HttpsContext
from venire.gateway.api.inference import InferenceRoutes
from venire.gateway.api.monitoring import MonitoringRoutes
from venire.gateway.api.open_inference import OpenInferenceRoutes
from venire.gateway.api.openapi import create_openapi_route
from venire.gateway.api.operator_entries import OperatorRoutes
from venire.gateway.api.public_log import PublicLogRoutes
from venire.gateway.api.revocations import create_revocation_route
from venire.gateway.api.router import Router
from venire.gateway.api.statistics import Statistics
from venire.gateway.gateway import Gateway
from venire.protocol.api import is_loopback_host
from venire.runtime import run_together
from venire.transport.dialing import parse_address

_MAINTENANCE_INTERVAL_S: Final = 0.5
# libuv accepts one connection per listening descriptor and loop iteration. On a busy loop that
# is fewer than clients open when latency rises, so the socket is watched through duplicates.
_ACCEPTS_PER_ITERATION: Final = 32
_HANDSHAKE_TIMEOUT_S: Final = 10.0
# Lets responses that are being written finish. `run_with_drain` has waited for their outcomes.
_SHUTDOWN_TIMEOUT_S: Final = 1.0


async def serve_api(gateway: Gateway, shipped_model_id: bytes) -> None:
    config, statistics = gateway.config, Statistics(gateway, shipped_model_id)
    authenticator = Authenticator(config.tenants_path)
    https = HttpsContext(config.https) if config.https else None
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
            if https:
                https.reload_certificate()

    listeners = await start_listeners(server, config.api_listen_address, https)
    try:
        await run_together(maintain_server(), public_log.run_barriers())
    finally:
        for listener in listeners:
            listener.close()
        server.pre_shutdown()
        await server.shutdown(_SHUTDOWN_TIMEOUT_S)


async def start_listeners(
    server: HttpServer, address: str, https: HttpsContext | None
) -> list[asyncio.Server]:
    host, port = parse_address(address)
    if https is None and not is_loopback_host(host):
        raise ConfigError(
            f"api_listen_address={address!r} is not a loopback address, so API keys and texts "
            "need TLS: set https.certificate_path and https.key_path"
        )
    create_server = partial(
        asyncio.get_running_loop().create_server,
        server,
        backlog=4096,
        ssl=https.context if https else None,
        ssl_handshake_timeout=_HANDSHAKE_TIMEOUT_S if https else None,
    )
    listener = await create_server(host, port)
    copies = [
        await create_server(sock=socket.socket(fileno=os.dup(bound.fileno())))
        for bound in listener.sockets
        for _ in range(_ACCEPTS_PER_ITERATION - 1)
    ]
    return [listener, *copies]
