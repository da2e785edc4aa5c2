"""Keep-alive HTTP connections driven by callbacks, without a task or a future per request."""

import asyncio
import ssl
from collections.abc import Callable
from typing import Final, TypeAlias, cast
from urllib.parse import urlsplit

from httptools import HttpParserError, HttpResponseParser

# The status with which a connection error is reported.
CONNECTION_ERROR: Final = 0

ResponseHandler: TypeAlias = Callable[[int, bytes], None]


class Exchange:
    """One request. `handle_response` is called once, unless the exchange is cancelled first."""

    __slots__ = ("handle_response", "message", "transport")

    def __init__(self, message: bytes, handle_response: ResponseHandler) -> None:
        self.message = message
        self.handle_response: ResponseHandler | None = handle_response
        self.transport: asyncio.Transport | None = None

    def finish(self, status: int, body: bytes) -> None:
        handle_response, self.handle_response, self.transport = self.handle_response, None, None
        if handle_response is not None:
            handle_response(status, body)

    def cancel(self) -> None:
        self.handle_response = None
        if self.transport is not None:
            self.transport.abort()


class _Connection(asyncio.Protocol):
    def __init__(self, idle_connections: dict["_Connection", None]) -> None:
        self._idle_connections = idle_connections
        self._chunks: list[bytes] = []
        self.on_body = self._chunks.append
        self._parser = HttpResponseParser(self)
        self._exchange: Exchange | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)

    def start_exchange(self, exchange: Exchange) -> None:
        self._exchange, exchange.transport = exchange, self.transport
        self.transport.write(exchange.message)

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
            self._idle_connections[self] = None
        else:
            self.transport.close()
        if exchange is not None:
            exchange.finish(self._parser.get_status_code(), body)

    def connection_lost(self, exc: Exception | None) -> None:
        self._idle_connections.pop(self, None)
        if self._exchange is not None:
            self._exchange.finish(CONNECTION_ERROR, b"")


class ConnectionPool:
    """Posts requests to one gateway, on a new connection whenever none is idle."""

    def __init__(self, gateway_url: str, api_key: str, ssl_context: ssl.SSLContext) -> None:
        url = urlsplit(gateway_url)
        self._ssl_context = ssl_context if url.scheme == "https" else None
        self._host = url.hostname or ""
        self._port = url.port or (443 if self._ssl_context else 80)
        self._head = (
            f"POST {url.path.rstrip('/')}/v1/requests HTTP/1.1\r\nHost: {url.netloc}\r\n"
            f"Authorization: Bearer {api_key}\r\nContent-Type: application/json\r\n"
        ).encode()
        self._idle_connections: dict[_Connection, None] = {}
        self._connect_tasks: set[asyncio.Task[None]] = set()

    def post_request(self, body: bytes, handle_response: ResponseHandler) -> Exchange:
        message = b"%bContent-Length: %d\r\n\r\n%b" % (self._head, len(body), body)
        exchange = Exchange(message, handle_response)
        while self._idle_connections:
            connection, _ = self._idle_connections.popitem()
            if not connection.transport.is_closing():
                connection.start_exchange(exchange)
                return exchange
        task = asyncio.create_task(self._connect(exchange))
        self._connect_tasks.add(task)
        task.add_done_callback(self._connect_tasks.discard)
        return exchange

    def close(self) -> None:
        for task in self._connect_tasks:
            task.cancel()
        for connection in list(self._idle_connections):
            connection.transport.abort()

    async def _connect(self, exchange: Exchange) -> None:
        try:
            transport, connection = await asyncio.get_running_loop().create_connection(
                lambda: _Connection(self._idle_connections),
                self._host,
                self._port,
                ssl=self._ssl_context,
            )
        except OSError:
            exchange.finish(CONNECTION_ERROR, b"")
            return
        if transport.is_closing():
            exchange.finish(CONNECTION_ERROR, b"")
        elif exchange.handle_response is None:
            self._idle_connections[connection] = None
        else:
            connection.start_exchange(exchange)
