"""A TCP proxy that puts distance between the nodes and the gateways."""

import asyncio
import itertools
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager, suppress
from functools import partial
from typing import Final

import uvloop

from venire.cluster.bench.concurrency import PROCESS_CONTEXT
from venire.cluster.chaos.trial import list_names
from venire.cluster.launcher import LocalCluster
from venire.cluster.ports import HOST
from venire.config import load_config, write_config
from venire.gateway.config import GatewayConfig
from venire.runtime import run_together
from venire.service import raise_open_file_limit
from venire.transport.dialing import parse_address

# The proxy takes the address in the policy, and each gateway moves to this one.
_GATEWAY_HOST: Final = "127.0.0.2"
_ROUND_TRIPS_S: Final = (0.015, 0.08, 0.2)
_CHUNK_SIZE_BYTES: Final = 64 * 1024
_MAX_QUEUED_CHUNK_COUNT: Final = 64


@contextmanager
def delay_node_connections(cluster: LocalCluster) -> Iterator[None]:
    """Enter this before the gateways start. Connections get the round trips in rotation."""
    ports = []
    for path in map(cluster.layout.get_config_path, list_names(cluster, "gateway")):
        ports.append(parse_address(load_config(GatewayConfig, path).node_listen_address)[1])
        override = f"node_listen_address={_GATEWAY_HOST}:{ports[-1]}"
        write_config(path, load_config(GatewayConfig, path, [override]))
    process = PROCESS_CONTEXT.Process(target=_run_proxy, args=(ports,), daemon=True)
    process.start()
    try:
        yield
    finally:
        process.kill()


def _run_proxy(ports: Sequence[int]) -> None:
    async def serve_port(port: int) -> None:
        forward = partial(_forward_connection, port, itertools.cycle(_ROUND_TRIPS_S))
        await (await asyncio.start_server(forward, HOST, port, backlog=4096)).serve_forever()

    raise_open_file_limit()
    uvloop.run(run_together(*map(serve_port, ports)))


async def _forward_connection(
    port: int,
    round_trips_s: Iterator[float],
    node_reader: asyncio.StreamReader,
    node_writer: asyncio.StreamWriter,
) -> None:
    delay_s = next(round_trips_s) / 2
    with suppress(OSError, EOFError), closing(node_writer):
        gateway_reader, gateway_writer = await asyncio.open_connection(_GATEWAY_HOST, port)
        with closing(gateway_writer):
            await run_together(
                _copy_stream(node_reader, gateway_writer, delay_s),
                _copy_stream(gateway_reader, node_writer, delay_s),
            )


async def _copy_stream(
    reader: asyncio.StreamReader, writer: asyncio.StreamWriter, delay_s: float
) -> None:
    """Raise EOFError once the end of `reader` has been delayed too."""
    loop = asyncio.get_running_loop()
    chunks: asyncio.Queue[tuple[float, bytes]] = asyncio.Queue(_MAX_QUEUED_CHUNK_COUNT)

    async def read_chunks() -> None:
        while chunk := await reader.read(_CHUNK_SIZE_BYTES):
            await chunks.put((loop.time() + delay_s, chunk))
        await chunks.put((loop.time() + delay_s, b""))

    async def write_chunks() -> None:
        while True:
            due_s, chunk = await chunks.get()
            await asyncio.sleep(due_s - loop.time())
            if not chunk or writer.is_closing():
                raise EOFError
            writer.write(chunk)
            await writer.drain()

    await run_together(read_chunks(), write_chunks())
