"""Moves each gateway's relays to the volunteers' sites, so a task crosses to a site only once.

The comparison is in journal/gateway-egress.md. Run the distributed benchmark with
`--gateway-command "python -m experiments.scale_out.site_relays"`, `--set relay_count=SITE_COUNT`
and a `--relay-host` that resolves to one machine of each site. On that machine, for each gateway:

    python -m experiments.scale_out.site_relays relay DIR/network/gateway-0.toml

A relay holds its gateway's TLS key, and a broken tunnel stops the gateway.
"""

import asyncio
import socket
import ssl
import sys
import time
from functools import partial
from pathlib import Path

from venire.cli.main import main
from venire.config import load_config
from venire.gateway import main as gateway_main
from venire.gateway.config import GatewayConfig
from venire.gateway.delivery.relay import run_relay
from venire.model.weights import load_model
from venire.protocol.policy import decode_genesis
from venire.replica.processes import fork_child
from venire.service import run_service
from venire.transport import tls
from venire.transport.dialing import parse_address

_TUNNEL_PORT_OFFSET = 1000
_READ_SIZE_BYTES = 1024 * 1024


def get_tunnel_address(config: GatewayConfig) -> tuple[str, int]:
    host, port = parse_address(config.peer_listen_address)
    return host, port + _TUNNEL_PORT_OFFSET


async def copy_stream(reader: asyncio.StreamReader, transport: asyncio.WriteTransport) -> None:
    while data := await reader.read(_READ_SIZE_BYTES):
        transport.write(data)
    transport.abort()


async def run_tunnel(
    local_socket: socket.socket, remote_socket: socket.socket, context: ssl.SSLContext
) -> None:
    loop, remote_reader = asyncio.get_running_loop(), asyncio.StreamReader(_READ_SIZE_BYTES)
    connect = loop.connect_accepted_socket
    if context.protocol == ssl.PROTOCOL_TLS_CLIENT:
        connect = partial(loop.create_connection, server_hostname=tls.format_identity("gateway"))
    remote_transport, _ = await connect(
        lambda: asyncio.StreamReaderProtocol(remote_reader), sock=remote_socket, ssl=context
    )
    local_reader, local_writer = await asyncio.open_unix_connection(sock=local_socket)
    await asyncio.gather(
        copy_stream(local_reader, remote_transport),
        copy_stream(remote_reader, local_writer.transport),
    )


def run_gateway_with_tunnels(config: GatewayConfig) -> None:
    listener = socket.create_server(get_tunnel_address(config))
    context = tls.create_server_context(config.tls, require_client_certificate=True)

    def accept_tunnel(*relay_arguments: socket.socket) -> None:
        run_service(run_tunnel(relay_arguments[-1], listener.accept()[0], context), name="tunnel")

    gateway_main.run_relay = accept_tunnel
    main()


def run_site_relay(config: GatewayConfig) -> None:
    def dial_tunnel(local_socket: socket.socket) -> None:
        while (remote_socket := socket.socket()).connect_ex(get_tunnel_address(config)):
            remote_socket.close()
            time.sleep(0.2)
        context = tls.create_client_context(config.tls)
        run_service(run_tunnel(local_socket, remote_socket, context), name="tunnel")

    network_id = decode_genesis(config.genesis_path.read_bytes()).compute_network_id()
    run_relay(config, network_id, load_model().model_id, fork_child(dial_tunnel, name="tunnel"))


if __name__ == "__main__":
    run = run_site_relay if sys.argv[1] == "relay" else run_gateway_with_tunnels
    run(load_config(GatewayConfig, Path(sys.argv[-1]), ()))
