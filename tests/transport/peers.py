"""Connections that record what they receive."""

import asyncio
import contextlib

from venire.transport.framing import FrameConnection
from venire.transport.tls_stream import connect_tls

MAX_FRAME_SIZE_BYTES = 1 << 17
MAX_BUFFER_SIZE_BYTES = 1 << 20


class RecordingConnection(FrameConnection):
    def __init__(self, opened_connections=None):
        super().__init__(
            max_frame_size_bytes=MAX_FRAME_SIZE_BYTES, max_buffer_size_bytes=MAX_BUFFER_SIZE_BYTES
        )
        self.payloads = []
        self._opened_connections = opened_connections or asyncio.Queue()

    def handle_open(self):
        self._opened_connections.put_nowait(self)

    def handle_frame(self, payload):
        self.payloads.append(payload)


@contextlib.asynccontextmanager
async def start_server(context):
    """Yield the port and a queue of accepted connections."""
    connections = asyncio.Queue()
    server = await asyncio.get_running_loop().create_server(
        lambda: RecordingConnection(connections), "127.0.0.1", 0, ssl=context
    )
    with contextlib.closing(server):
        yield server.sockets[0].getsockname()[1], connections


@contextlib.asynccontextmanager
async def open_connection(port, context, server_hostname="gateway.venire"):
    connection = RecordingConnection()
    await connect_tls(connection, "127.0.0.1", port, context, server_hostname)
    try:
        yield connection
    finally:
        connection.close()
        await connection.wait_closed()
