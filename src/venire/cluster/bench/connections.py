"""Keep-alive HTTP connections driven by callbacks, without a task or a future per request."""

import asyncio
import ssl
import time
from collections import deque
from collections.abc import Callable
from typing import Final, TypeAlias, cast
from urllib.parse import urlsplit

from httptools import HttpParserError, HttpResponseParser

from venire.client.failover import DRAIN_TIMEOUT_S
from venire.transport.tls_stream import connect_tls

# The status with which a connection error is reported.
CONNECTION_ERROR: Final = 0
# Connecting costs several requests' CPU time, so without a bound one stall causes a longer one.
_MAX_CONNECTING_COUNT: Final = 32
_HANDSHAKE_TIMEOUT_S: Final = 10.0

ResponseHandler: TypeAlias = Callable[[int, bytes], None]


class Exchange:
    """One request. `handle_response` is called once, unless the exchange is cancelled first."""

    __slots__ = ("handle_response", "message", "send_time_s", "transport")

    def __init__(self, message: bytes, handle_response: ResponseHandler) -> None:
        self.message = message
        self.send_time_s = float("inf")  # On the monotonic clock.
        self.handle_response: ResponseHandler | None = handle_response
        self.transport: asyncio.Transport | None = None

    def finish(self, status: int, body: bytes) -> None:
        handle_response, self.handle_response, self.transport = self.handle_response, None, None
        if handle_response is not None:
            handle_response(status, body)

    def cancel(self) -> None:
        self.handle_response = None
        if self.transport is not None:
            asyncio.get_running_loop().call_later(DRAIN_TIMEOUT_S, self._abort_connection)

    def _abort_connection(self) -> None:
        if self.transport is not None:
            self.transport.abort()


class _Connection(asyncio.Protocol):
    def __init__(self, pool: "ConnectionPool") -> None:
        self._pool = pool
        self._chunks: list[bytes] = []
        self.on_body = self._chunks.append
        self._parser = HttpResponseParser(self)
        self._exchange: Exchange | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self._pool.open_connections.add(self)

    def start_exchange(self, exchange: Exchange) -> None:
        self._exchange, exchange.transport = exchange, self.transport
        self.transport.write(exchange.message)
        exchange.send_time_s = time.monotonic()

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except HttpParserError:
            self.transport.abort()

    def on_message_complete(self) -> None:
        exchange, self._exchange = self._exchange, None
        body = b"".join(self._chunks)
        self._chunks.clear()
        if self._parser.should_keep_alive():
            self._pool.release_connection(self)
        else:
            self.transport.close()
        if exchange is not None:
            exchange.finish(self._parser.get_status_code(), body)

    def connection_lost(self, exc: Exception | None) -> None:
        self._pool.remove_connection(self)
        if self._exchange is not None:
            self._exchange.finish(CONNECTION_ERROR, b"")


class ConnectionPool:
    """Sends requests to one gateway, each on the first connection that is idle or new."""

    def __init__(
        self, gateway_url: str, api_key: str, ssl_context: ssl.SSLContext, *, max_size: int
    ) -> None:
        url = urlsplit(gateway_url)
        self._ssl_context = ssl_context if url.scheme == "https" else None
        self._host = url.hostname or ""
        self._port = url.port or (443 if self._ssl_context else 80)
        self._path = f"{url.path.rstrip('/')}/v1/requests".encode()
        self._head = (
            f"HTTP/1.1\r\nHost: {url.netloc}\r\n"
            f"Authorization: Bearer {api_key}\r\nContent-Type: application/json\r\n"
        ).encode()
        self._idle_connections: dict[_Connection, None] = {}
        self._max_size = max_size
        self.open_connections: set[_Connection] = set()
        self._waiting: deque[Exchange] = deque()
        self._connect_tasks: set[asyncio.Task[None]] = set()

    def post_request(self, body: bytes, handle_response: ResponseHandler) -> Exchange:
        fields = (self._path, self._head, len(body), body)
        message = b"POST %b %bContent-Length: %d\r\n\r\n%b" % fields
        return self._start_exchange(Exchange(message, handle_response))

    def get_request(self, encoded_id: bytes, handle_response: ResponseHandler) -> Exchange:
        message = b"GET %b/%b %b\r\n" % (self._path, encoded_id, self._head)
        return self._start_exchange(Exchange(message, handle_response))

    def _start_exchange(self, exchange: Exchange) -> Exchange:
        while self._idle_connections:
            connection, _ = self._idle_connections.popitem()
            if not connection.transport.is_closing():
                connection.start_exchange(exchange)
                return exchange
        self._waiting.append(exchange)
        self._open_connections()
        return exchange

    def release_connection(self, connection: _Connection) -> None:
        if connection.transport.is_closing():
            return
        while self._waiting:
            exchange = self._waiting.popleft()
            if exchange.handle_response is not None:
                connection.start_exchange(exchange)
                return
        self._idle_connections[connection] = None

    def remove_connection(self, connection: _Connection) -> None:
        self._idle_connections.pop(connection, None)
        self.open_connections.discard(connection)
        self._open_connections()

    def close(self) -> None:
        self._waiting.clear()
        for task in self._connect_tasks:
            task.cancel()
        for connection in list(self.open_connections):
            connection.transport.abort()

    def _open_connections(self) -> None:
        free_count = self._max_size - len(self.open_connections)
        limit = min(len(self._waiting), _MAX_CONNECTING_COUNT, free_count)
        while len(self._connect_tasks) < limit:
            task = asyncio.create_task(self._connect())
            self._connect_tasks.add(task)
            task.add_done_callback(self._finish_connect)

    def _finish_connect(self, task: asyncio.Task[None]) -> None:
        self._connect_tasks.remove(task)
        self._open_connections()

    async def _connect(self) -> None:
        connection, host, port = _Connection(self), self._host, self._port
        try:
            if self._ssl_context:
                async with asyncio.timeout(_HANDSHAKE_TIMEOUT_S):
                    await connect_tls(connection, host, port, self._ssl_context, host)
            else:
                await asyncio.get_running_loop().create_connection(lambda: connection, host, port)
        except OSError:
            failed, self._waiting = self._waiting, deque()
            for exchange in failed:
                exchange.finish(CONNECTION_ERROR, b"")
        else:
            self.release_connection(connection)
