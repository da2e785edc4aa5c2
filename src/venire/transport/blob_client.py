"""HTTP GET from untrusted caches, over persistent connections. It follows no redirect.

aiohttp is not used because of its cost per request and per forked node: journal/caches.md.
"""

import asyncio
import ipaddress
import ssl
from collections.abc import Callable
from contextlib import suppress
from functools import cache, lru_cache
from http import HTTPStatus
from typing import Final, TypeAlias, cast

import httptools

from venire.protocol.limits import MAX_CACHE_COUNT
from venire.protocol.messages import MAX_CACHE_CONNECTION_COUNT
from venire.transport.blobs import DESCRIPTION_PATH, CacheUrl
from venire.transport.cache_quota import CacheQuota
from venire.transport.resolver import resolve_host
from venire.transport.tcp import connect_tcp
from venire.transport.tls_stream import connect_tls

# Receives the body of a successful response, or None after any failure.
BodyHandler: TypeAlias = Callable[[bytes | None], None]

MAX_IDLE_TIME_S: Final = 120.0
_CONNECT_TIMEOUT_S: Final = 5.0
_MAX_HEADER_SIZE_BYTES: Final = 16 * 1024

_get_tls_context: Final = cache(ssl.create_default_context)


def is_public_address(host: str) -> bool:
    address = ipaddress.ip_address(host)
    if isinstance(address, ipaddress.IPv6Address):
        if address.is_site_local:
            return False
        address = address.ipv4_mapped or address.sixtofour or address
    return address.is_global and not address.is_multicast


def encode_request(url: CacheUrl, path: str, headers: str = "") -> bytes:
    request = f"GET {url.path_prefix}{path} HTTP/1.1\r\nHost: {url.authority}\r\n{headers}\r\n"
    return request.encode()


class CacheConnection(asyncio.Protocol):
    """Carries one request at a time."""

    def __init__(self, client: "BlobClient", url: CacheUrl) -> None:
        self._client = client
        self._url = url
        self._parser = httptools.HttpResponseParser(self)
        self._transport: asyncio.Transport | None = None
        self._handle_body: BodyHandler | None = None
        self._chunks: list[bytes] = []
        self._is_complete = False
        self._connector = asyncio.create_task(client.connect_cache(self, url))
        self.idle_since_s = 0.0

    def start_request(self, request: bytes, max_size_bytes: int, handle_body: BodyHandler) -> None:
        self._request, self._handle_body = request, handle_body
        self._remaining_size_bytes = max_size_bytes + _MAX_HEADER_SIZE_BYTES
        if self._transport:
            self._transport.write(request)

    def is_connected(self) -> bool:
        return self._transport is not None

    def abort(self) -> None:
        """Close the connection without calling the handler of its request."""
        self._handle_body = None
        if self._client.idle_connections.get(self._url) is self:
            del self._client.idle_connections[self._url]
        if self._transport:
            self._transport.abort()
        else:
            self._connector.cancel()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.write(self._request)

    def connection_lost(self, exc: Exception | None) -> None:
        handle_body = self._handle_body
        self.abort()
        if handle_body:
            handle_body(None)

    def data_received(self, data: bytes) -> None:
        self._client.charge_received_bytes(self._url, len(data))
        self._remaining_size_bytes -= len(data)
        if (handle_body := self._handle_body) is None or self._remaining_size_bytes < 0:
            self.connection_lost(None)
            return
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self.connection_lost(None)
            return
        if self._is_complete:
            status = self._parser.get_status_code()
            body = b"".join(self._chunks) if status // 100 == 2 else None
            self._handle_body, self._chunks, self._is_complete = None, [], False
            if status == HTTPStatus.SERVICE_UNAVAILABLE:
                self.abort()  # A paused cache reads no further request.
            else:
                self._client.add_idle_connection(self._url, self)
            handle_body(body)

    def on_body(self, body: bytes) -> None:
        self._chunks.append(body)

    def on_message_complete(self) -> None:
        self._is_complete = self._parser.get_status_code() >= 200


class BlobClient:
    def __init__(
        self,
        *,
        allows_private_addresses: bool,
        count_received_bytes: Callable[[int], None] = lambda size_bytes: None,
    ) -> None:
        self.allows_private_addresses = allows_private_addresses
        self._count_received_bytes = count_received_bytes
        self.get_quota: Callable[[CacheUrl], CacheQuota] = lru_cache(MAX_CACHE_COUNT)(
            lambda url: CacheQuota()
        )
        self.idle_connections: dict[CacheUrl, CacheConnection] = {}

    def start_request(
        self,
        url: CacheUrl,
        path: str,
        handle_body: BodyHandler,
        *,
        max_size_bytes: int,
        headers: str = "",
    ) -> CacheConnection:
        """Call `handle_body` once, later. Until then, the caller may abort the connection."""
        connection = self.idle_connections.pop(url, None)
        if connection and _read_time_s() - connection.idle_since_s > MAX_IDLE_TIME_S:
            connection.abort()
            connection = None
        connection = connection or CacheConnection(self, url)
        connection.start_request(encode_request(url, path, headers), max_size_bytes, handle_body)
        return connection

    def charge_received_bytes(self, url: CacheUrl, size_bytes: int) -> None:
        self._count_received_bytes(size_bytes)
        self.get_quota(url).charge_bytes(size_bytes)

    async def connect_cache(self, protocol: asyncio.Protocol, url: CacheUrl) -> None:
        """A failure ends in `protocol.connection_lost`."""
        results = []
        with suppress(OSError):
            results = await resolve_host(url.host, url.port)
        # Dialing the checked address keeps a second DNS answer from replacing it.
        for host in (result.socket_address[0] for result in results):
            if self.allows_private_addresses or is_public_address(host):
                with suppress(OSError):
                    if url.is_https:
                        await connect_tls(protocol, host, url.port, _get_tls_context(), url.host)
                    else:
                        await connect_tcp(protocol, host, url.port)
                    return
        protocol.connection_lost(None)

    def open_connection(self, url: CacheUrl) -> None:
        """Open an idle connection to `url`, or refresh one that would soon expire."""
        idle = self.idle_connections.get(url)
        if idle is None or _read_time_s() - idle.idle_since_s > MAX_IDLE_TIME_S / 2:
            connection = self.start_request(
                url, DESCRIPTION_PATH, lambda body: timer.cancel(), max_size_bytes=0
            )
            timer: asyncio.TimerHandle = asyncio.get_running_loop().call_later(
                _CONNECT_TIMEOUT_S, connection.abort
            )

    async def fetch_body(
        self, url: CacheUrl, path: str, *, max_size_bytes: int, timeout_s: float, headers: str = ""
    ) -> bytes | None:
        future: asyncio.Future[bytes | None] = asyncio.get_running_loop().create_future()
        connection = self.start_request(
            url, path, future.set_result, max_size_bytes=max_size_bytes, headers=headers
        )
        try:
            await asyncio.wait([future], timeout=timeout_s)
        finally:
            if not future.done():
                connection.abort()
        return future.result() if future.done() else None

    def add_idle_connection(self, url: CacheUrl, connection: CacheConnection) -> None:
        if url in self.idle_connections:
            self.idle_connections[url].abort()
        elif len(self.idle_connections) == MAX_CACHE_CONNECTION_COUNT:
            next(iter(self.idle_connections.values())).abort()
        connection.idle_since_s = _read_time_s()
        self.idle_connections[url] = connection

    def close(self) -> None:
        for connection in list(self.idle_connections.values()):
            connection.abort()


def _read_time_s() -> float:
    return asyncio.get_running_loop().time()
