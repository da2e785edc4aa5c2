"""An HTTP server of blobs in memory: a volunteer's cache, or a gateway's origin."""

import asyncio
import logging
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from http import HTTPStatus
from typing import Final, cast

import httptools
import msgspec

from venire.protocol.messages import MAX_FORWARDED_SIZE_BYTES
from venire.transport.accepting import BACKLOG_SIZE, open_server_sockets
from venire.transport.blob_client import MAX_IDLE_TIME_S
from venire.transport.blobs import DESCRIPTION_PATH, STREAM_PATH, CacheDescription

logger = logging.getLogger(__name__)

# Beyond these, the oldest blob or the least recently used connection is dropped.
MAX_STORED_SIZE_BYTES: Final = 256 * 1024 * 1024
MAX_CONNECTION_COUNT: Final = 8192
MAX_REQUEST_SIZE_BYTES: Final = 8192
# A request can overtake the gateway's push of its blob, so a miss is answered only after this.
MISS_TIMEOUT_S: Final = 1.0
_SWEEP_INTERVAL_S: Final = 1.0
_STREAM_HEADER: Final = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"


def encode_response(status: HTTPStatus, body: bytes = b"", *, max_age_s: float = 0) -> bytes:
    return (
        f"HTTP/1.1 {status.value} {status.phrase}\r\nContent-Length: {len(body)}\r\n"
        f"Cache-Control: max-age={max_age_s:.0f}\r\n\r\n"
    ).encode() + body


@dataclass(slots=True)
class _Blob:
    response: bytes
    expiry_s: float
    remaining_request_count: float


class BlobConnection(asyncio.Protocol):
    """Carries one request at a time: pipelining, like any malformed input, aborts it."""

    transport: asyncio.Transport

    def __init__(self, server: "BlobServer") -> None:
        self._server = server
        self._parser = httptools.HttpRequestParser(self)
        self._path = b""
        self._request_size_bytes = 0
        self._is_awaiting_response = False
        self._is_persistent = True
        self.stream_path: str | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._server.handle_connection(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._server.activity_times_s.pop(self, None)
        self._server.refused_connections.discard(self)
        if self.stream_path and self._server.streams.get(self.stream_path) is self:
            del self._server.streams[self.stream_path]

    def data_received(self, data: bytes) -> None:
        # These bytes are not charged: an anonymous upload could then pause the node for hours.
        self._request_size_bytes += len(data)
        if self._request_size_bytes > MAX_REQUEST_SIZE_BYTES:
            self.transport.abort()
            return
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self.transport.abort()

    def on_url(self, url: bytes) -> None:
        self._path += url

    def on_message_complete(self) -> None:
        path, self._path, self._request_size_bytes = self._path, b"", 0
        if self._is_awaiting_response or self.stream_path or self.transport.get_write_buffer_size():
            self.transport.abort()
            return
        self._is_awaiting_response, self._is_persistent = True, self._parser.should_keep_alive()
        is_get = self._parser.get_method() == b"GET"
        self._server.handle_request(self, path.decode("latin-1") if is_get else None)

    def send_response(self, response: bytes) -> None:
        if not self.transport.is_closing():
            self._is_awaiting_response = False
            self._server.sent_bytes += len(response)
            self._server.charge_sent_bytes(len(response))
            self.transport.write(response)
            if not self._is_persistent:
                self.transport.close()


class BlobServer:
    def __init__(
        self,
        description: CacheDescription,
        *,
        charge_sent_bytes: Callable[[int], None] = lambda size_bytes: None,
        is_paused: Callable[[], object] = lambda: False,
        send_blob: Callable[[BlobConnection, bytes], None] = BlobConnection.send_response,
    ) -> None:
        self._description = encode_response(HTTPStatus.OK, msgspec.json.encode(description))
        self.sent_bytes = 0
        self.charge_sent_bytes = charge_sent_bytes
        self._is_paused = is_paused
        self._listeners: list[asyncio.Server] = []  # Empty during a pause.
        # Those that got a 503. They are not read until the pause ends, so they cost nothing.
        self.refused_connections: set[BlobConnection] = set()
        self._send_blob = send_blob
        self._blobs: dict[str, _Blob] = {}
        self._stored_size_bytes = 0
        self._waiters: dict[str, dict[BlobConnection, asyncio.TimerHandle]] = {}
        self.activity_times_s: dict[BlobConnection, float] = {}  # In order of time.
        self.streams: dict[str, BlobConnection] = {}  # By path.

    async def serve_address(self, address: str) -> None:
        try:
            await self._open_port(address)
            while True:
                await asyncio.sleep(_SWEEP_INTERVAL_S)
                if not self._is_paused():
                    await self._end_pause(address)
                now_s = asyncio.get_running_loop().time()
                self._close_connections(idle_before_s=now_s - 1.5 * MAX_IDLE_TIME_S)
                for path in [path for path, blob in self._blobs.items() if blob.expiry_s < now_s]:
                    self._remove_blob(path)
        finally:
            self._close_port()
            self._close_connections(idle_before_s=float("inf"))

    def handle_connection(self, connection: BlobConnection) -> None:
        """The first connection in a pause closes the port, so that the kernel refuses the rest."""
        self.mark_active(connection)
        if self._is_paused():
            self._close_port()

    def store_blob(
        self, path: str, data: bytes, *, ttl_s: float, max_request_count: float = float("inf")
    ) -> None:
        self._remove_blob(path)
        response = encode_response(HTTPStatus.OK, data, max_age_s=ttl_s)
        self._stored_size_bytes += len(response)
        while self._stored_size_bytes > MAX_STORED_SIZE_BYTES:
            self._remove_blob(next(iter(self._blobs)))
        expiry_s = asyncio.get_running_loop().time() + ttl_s
        self._blobs[path] = _Blob(response, expiry_s, max_request_count)
        for connection, timer in self._waiters.pop(path, {}).items():
            timer.cancel()
            self.handle_request(connection, path)

    def forward_blob(self, path: str, tokens: Iterable[bytes]) -> None:
        if self._is_paused() or (blob := self._blobs.get(path)) is None:
            return
        data = blob.response.partition(b"\r\n\r\n")[2]
        chunk = b"%x\r\n%b\r\n" % (len(data), data)
        for token in tokens:
            connection = self.streams.get(STREAM_PATH + token.hex())
            if (
                connection
                and connection.transport.get_write_buffer_size() < MAX_FORWARDED_SIZE_BYTES
            ):
                self.mark_active(connection)
                self._send_blob(connection, chunk)

    def mark_active(self, connection: BlobConnection) -> None:
        self.activity_times_s.pop(connection, None)
        self.activity_times_s[connection] = asyncio.get_running_loop().time()
        if len(self.activity_times_s) > MAX_CONNECTION_COUNT:
            self._close_oldest_connection()

    def handle_request(self, connection: BlobConnection, path: str | None) -> None:
        """`path` is None for any method but GET."""
        if self._is_paused():
            connection.send_response(encode_response(HTTPStatus.SERVICE_UNAVAILABLE))
            connection.transport.pause_reading()
            self.refused_connections.add(connection)
        elif path is None:
            connection.send_response(encode_response(HTTPStatus.NOT_IMPLEMENTED))
        elif blob := self._blobs.get(path):
            self.mark_active(connection)
            self._send_blob(connection, blob.response)
            blob.remaining_request_count -= 1
            if blob.remaining_request_count <= 0:
                self._remove_blob(path)
        elif path.startswith(STREAM_PATH):
            self.streams[path], connection.stream_path = connection, path
            connection.send_response(_STREAM_HEADER)
        elif path == DESCRIPTION_PATH:
            self.mark_active(connection)
            connection.send_response(self._description)
        else:
            self._waiters.setdefault(path, {})[connection] = asyncio.get_running_loop().call_later(
                MISS_TIMEOUT_S, self._report_miss, connection, path
            )

    async def _open_port(self, address: str) -> None:
        for server_socket in open_server_sockets(address, is_unpaced=True):
            listener = await asyncio.get_running_loop().create_server(
                lambda: BlobConnection(self), sock=server_socket, backlog=BACKLOG_SIZE
            )
            self._listeners.append(listener)

    def _close_port(self) -> None:
        while self._listeners:
            self._listeners.pop().close()

    async def _end_pause(self, address: str) -> None:
        while self.refused_connections:
            self.refused_connections.pop().transport.resume_reading()
        if not self._listeners:
            try:
                await self._open_port(address)
            except OSError as error:
                self._close_port()
                logger.warning("cannot reopen the cache's port", extra={"error": error})

    def _report_miss(self, connection: BlobConnection, path: str) -> None:
        del self._waiters[path][connection]
        if not self._waiters[path]:
            del self._waiters[path]
        connection.send_response(encode_response(HTTPStatus.NOT_FOUND))

    def _remove_blob(self, path: str) -> None:
        if blob := self._blobs.pop(path, None):
            self._stored_size_bytes -= len(blob.response)

    def _close_connections(self, *, idle_before_s: float) -> None:
        while self.activity_times_s and next(iter(self.activity_times_s.values())) < idle_before_s:
            self._close_oldest_connection()

    def _close_oldest_connection(self) -> None:
        connection = next(iter(self.activity_times_s))
        del self.activity_times_s[connection]
        connection.transport.abort()
