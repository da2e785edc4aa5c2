"""Forks the frontends, each of which serves the whole client API on the same port."""

import asyncio
import socket
from contextlib import ExitStack
from functools import partial
from pathlib import Path

from venire.config import ConfigError
from venire.gateway.config import GatewayConfig
from venire.gateway.frontend.backend import Backend
from venire.gateway.frontend.connections import HttpServer
from venire.gateway.frontend.dashboard import create_dashboard_routes
from venire.gateway.frontend.https import HttpsContext
from venire.gateway.frontend.inference import InferenceRoutes
from venire.gateway.frontend.open_inference import OpenInferenceRoutes
from venire.gateway.frontend.openai import OpenAiRoutes
from venire.gateway.frontend.openapi import create_openapi_route
from venire.gateway.frontend.operations import OperationRoutes
from venire.gateway.frontend.polling import poll_under_load
from venire.gateway.frontend.requests import RequestClient
from venire.gateway.frontend.router import Router
from venire.gateway.frontend.text_inference import TextInferenceRoutes
from venire.gateway.monitoring.response_counts import ResponseCounter, ResponseCounts
from venire.protocol.api import is_loopback_host
from venire.replica.processes import fork_child
from venire.runtime import run_together
from venire.service import run_service
from venire.transport.accepting import open_server_sockets
from venire.transport.dialing import parse_address


def fork_frontends(config: GatewayConfig, response_counts: ResponseCounts) -> list[socket.socket]:
    """Return a socket to each frontend. Call this before any thread or event loop exists."""

    async def serve(index: int, parent_socket: socket.socket) -> None:
        backend = Backend()
        await asyncio.get_running_loop().create_unix_connection(lambda: backend, sock=parent_socket)
        async with asyncio.TaskGroup() as group:
            server = group.create_task(
                serve_api(
                    backend,
                    server_sockets,
                    https,
                    response_counts.get_counter(index),
                    config.model_directory,
                )
            )
            await backend.wait_closed()
            server.cancel()

    def run_frontend(index: int, parent_socket: socket.socket) -> None:
        run_service(serve(index, parent_socket), name=f"{config.name}/frontend")

    https = HttpsContext(config.https) if config.https else None
    server_sockets = open_api_sockets(config.api_listen_address, is_https=bool(https))
    with ExitStack() as stack:
        for server_socket in server_sockets:
            stack.enter_context(server_socket)
        return [
            fork_child(partial(run_frontend, index), name="frontend")
            for index in range(config.frontend_count)
        ]


def open_api_sockets(address: str, *, is_https: bool) -> list[socket.socket]:
    if not is_https and not is_loopback_host(parse_address(address)[0]):
        raise ConfigError(
            f"api_listen_address={address!r} is not a loopback address, so API keys and texts "
            "need TLS: set https.certificate_path and https.key_path"
        )
    return list(open_server_sockets(address))


async def serve_api(
    backend: Backend,
    sockets: list[socket.socket],
    https: HttpsContext | None,
    response_counter: ResponseCounter,
    model_directory: Path | None,
) -> None:
    requests = RequestClient(backend)
    routes = [
        *InferenceRoutes(requests, response_counter).list_routes(),
        *OpenInferenceRoutes(backend, requests).list_routes(),
        *OpenAiRoutes(backend, requests).list_routes(),
        *TextInferenceRoutes(backend, requests, model_directory).list_routes(),
        *OperationRoutes(backend).list_routes(),
        *create_dashboard_routes(backend),
    ]
    server = HttpServer(Router([*routes, create_openapi_route(routes)], backend, response_counter))
    await backend.settings_event.wait()
    await run_together(
        server.run(sockets, https),
        poll_under_load(lambda: backend.submission_count),
        *([https.follow_files()] if https else []),
    )
