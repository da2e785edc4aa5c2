"""Keep-alive HTTP connections driven by callbacks, without a task or a future per request."""

import asyncio
import math
import random
import socket
import time
from collections import OrderedDict, deque
from collections.abc import Callable
from contextlib import ExitStack
from functools import cache
from ipaddress import IPv4Address
from typing import Any, Final, TypeAlias, cast
from urllib.parse import SplitResult, urlsplit

from httptools import HttpParserError, HttpResponseParser

from venire.client.config import ClientConfig, create_https_context
from venire.client.failover import DRAIN_TIMEOUT_S
from venire.transport.tls_threads import HandshakeThreads

# The status with which a connection error is reported.
CONNECTION_ERROR: Final = 0
# Connecting costs several requests' CPU time, so without a bound one stall causes a longer one.
_MAX_CONNECTING_COUNT: Final = 32
_CONNECT_TIMEOUT_S: Final = 10.0
# An idle connection gets a probe after this time, which is below a gateway's idle timeout.
_KEEPALIVE_INTERVAL_S: Final = 60.0
# From linux/in.h. It leaves the choice of the source port to `connect`.
_IP_BIND_ADDRESS_NO_PORT: Final = 24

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


class Connector:
    """Opens the connections of one process, which on loopback has a source address of its own.

    The process is then a host to the gateways, and has its own 28,232 ephemeral ports.
    """

    def __init__(self, client: ClientConfig) -> None:
        self._context = create_https_context(client.ca_path)
        self._threads = HandshakeThreads()
        self._source_host = str(IPv4Address("127.1.0.0") + random.getrandbits(22))

    async def connect_protocol(self, protocol: asyncio.Protocol, url: SplitResult) -> None:
        loop, is_https = asyncio.get_running_loop(), url.scheme == "https"
        addresses = _resolve_host(url.hostname, url.port or (443 if is_https else 80))
        family, address = addresses[0]
        with ExitStack() as stack:
            tcp_socket = stack.enter_context(socket.socket(family))
            tcp_socket.setblocking(False)
            if address[0].startswith("127."):
                tcp_socket.setsockopt(socket.IPPROTO_IP, _IP_BIND_ADDRESS_NO_PORT, 1)
                tcp_socket.bind((self._source_host, 0))
            try:
                await loop.sock_connect(tcp_socket, address)
            except OSError:
                if addresses[0][1] == address:
                    addresses.rotate(-1)
                raise
            stack.pop_all()
        if is_https:
            await self._threads.start_tls(protocol, tcp_socket, self._context, url.hostname)
        else:
            await loop.create_connection(lambda: protocol, sock=tcp_socket)


@cache
def _resolve_host(host: str, port: int) -> deque[tuple[int, tuple[Any, ...]]]:
    """Return (family, address) pairs. A caller that cannot reach the first moves it to the end."""
    results = socket.getaddrinfo(host, port, type=socket.SOCK_STREAM)
    return deque((family, address) for family, *_, address in results)


class ConnectionPool:
    """Sends requests to one gateway, each on the first connection that is idle or new."""

    def __init__(
        self,
        gateway_url: str,
        api_key: str,
        connector: Connector,
        *,
        initial_size: int = 0,
        max_size: float = math.inf,
    ) -> None:
        self._url = url = urlsplit(gateway_url)
        self._connector = connector
        self._path = f"{url.path.rstrip('/')}/v1/requests".encode()
        self._api_key = api_key
        self._head = (
            f"HTTP/1.1\r\nHost: {url.netloc}\r\n"
            "Content-Type: application/json\r\nAuthorization: Bearer "
        ).encode()
        self._probe = self._build_get(url.path.rstrip("/").encode() + b"/healthz", api_key)
        self._idle_times_s: OrderedDict[_Connection, float] = OrderedDict()
        self._unopened_count = initial_size
        self._max_size = max_size
        self.open_connections: set[_Connection] = set()
        self._waiting: deque[Exchange] = deque()
        self._connect_tasks: set[asyncio.Task[None]] = set()
        self._open_connections()

    def post_request(
        self, body: bytes, handle_response: ResponseHandler, api_key: str | None = None
    ) -> Exchange:
        fields = (self._path, self._head, (api_key or self._api_key).encode(), len(body), body)
        message = b"POST %b %b%b\r\nContent-Length: %d\r\n\r\n%b" % fields
        return self._start_exchange(Exchange(message, handle_response))

    def get_request(
        self, encoded_id: bytes, handle_response: ResponseHandler, api_key: str
    ) -> Exchange:
        message = self._build_get(b"%b/%b" % (self._path, encoded_id), api_key)
        return self._start_exchange(Exchange(message, handle_response))

    def _build_get(self, path: bytes, api_key: str) -> bytes:
        return b"GET %b %b%b\r\n\r\n" % (path, self._head, api_key.encode())

    def _start_exchange(self, exchange: Exchange) -> Exchange:
        while self._idle_times_s:
            connection, _ = self._idle_times_s.popitem(last=False)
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
        self._idle_times_s[connection] = time.monotonic()

    def probe_idle_connections(self) -> None:
        expiry_time_s = time.monotonic() - _KEEPALIVE_INTERVAL_S
        while self._idle_times_s and next(iter(self._idle_times_s.values())) < expiry_time_s:
            self._idle_times_s.popitem(last=False)[0].transport.write(self._probe)

    def remove_connection(self, connection: _Connection) -> None:
        self._idle_times_s.pop(connection, None)
        self.open_connections.discard(connection)
        self._open_connections()

    def close(self) -> None:
        self._waiting.clear()
        self._unopened_count = 0
        for task in self._connect_tasks:
            task.cancel()
        for connection in list(self.open_connections):
            connection.transport.abort()

    def _open_connections(self) -> None:
        free_count = self._max_size - len(self.open_connections)
        limit = min(len(self._waiting) + self._unopened_count, _MAX_CONNECTING_COUNT, free_count)
        while len(self._connect_tasks) < limit:
            task = asyncio.create_task(self._connect())
            self._connect_tasks.add(task)
            task.add_done_callback(self._finish_connect)

    def _finish_connect(self, task: asyncio.Task[None]) -> None:
        self._connect_tasks.remove(task)
        self._open_connections()

    async def _connect(self) -> None:
        connection = _Connection(self)
        try:
            async with asyncio.timeout(_CONNECT_TIMEOUT_S):
                await self._connector.connect_protocol(connection, self._url)
        except OSError:
            failed, self._waiting, self._unopened_count = self._waiting, deque(), 0
            for exchange in failed:
                exchange.finish(CONNECTION_ERROR, b"")
            return
        if self._unopened_count and not self._waiting:
            # A gateway keeps few connections that have never presented an API key.
            connection.transport.write(self._probe)
        else:
            self.release_connection(connection)
        self._unopened_count = max(self._unopened_count - 1, 0)
