"""HTTP calls to one gateway, with bounded responses and typed errors."""

from collections.abc import AsyncGenerator, AsyncIterator, Mapping, Sequence
from contextlib import asynccontextmanager
from pathlib import Path
from typing import Final, TypeVar
from urllib.parse import quote

import aiohttp
import msgspec
from yarl import URL

from venire.client.compression import CompressionError, StreamDecompressor
from venire.client.config import create_https_context, parse_gateway_url
from venire.client.connector import ShieldedConnector
from venire.client.errors import GatewayError, UnavailableError, build_status_error
from venire.client.reply_files import split_lines
from venire.client.revocations import RevocationCheckingConnector
from venire.protocol.api import Problem, is_loopback_host
from venire.protocol.strict_json import decode_strict_json

Value = TypeVar("Value")

# The largest JSON document is a checkpoint epoch, at 131 bytes per node.
_MAX_DOCUMENT_SIZE_BYTES: Final = 64 * 1024 * 1024
# Each of a job's calls holds this much twice while it verifies the lines.
_READ_SIZE_BYTES: Final = 64 * 1024


def create_session(
    *,
    api_key: str | None = None,
    ca_path: Path | None = None,
    read_timeout_s: float | None = None,
    gateway_urls: Sequence[str] = (),
) -> aiohttp.ClientSession:
    """`ca_path` replaces the system's trusted certificate authorities.

    The session then learns from `gateway_urls` which certificates that authority has revoked.
    """
    https_urls = [url for url in gateway_urls if url.startswith("https:")]
    connector: ShieldedConnector
    if ca_path and https_urls:
        connector = RevocationCheckingConnector(
            create_https_context(ca_path), Path(ca_path), https_urls
        )
    else:
        connector = ShieldedConnector(create_https_context(ca_path) if ca_path else True)
    headers = {"Content-Type": "application/json", "Accept-Encoding": "identity"}
    return aiohttp.ClientSession(
        connector=connector,
        headers=headers | ({"Authorization": f"Bearer {api_key}"} if api_key else {}),
        timeout=aiohttp.ClientTimeout(sock_connect=5.0, sock_read=read_timeout_s),
        cookie_jar=aiohttp.DummyCookieJar(),
        auto_decompress=False,
    )


def format_request_target(request_id: str) -> str:
    """A proxy may decode a path, merge its slashes and resolve its dots, but keeps the query."""
    return f"/v1/requests/?request_id={quote(request_id, safe='')}"


class Endpoint:
    def __init__(self, session: aiohttp.ClientSession, url: str) -> None:
        self._session = session
        self.url = parse_gateway_url(url)
        self._is_loopback = is_loopback_host(URL(self.url).host or "")

    async def fetch_value(
        self, path: str, value_type: type[Value], body: bytes | None = None
    ) -> Value:
        """GET the percent-encoded `path`, or POST `body` to it."""
        async with self._open_response(path, body) as response:
            return self.decode_value(await self._read_body(response), value_type)

    async def delete_resource(self, path: str) -> None:
        async with self._open_response(path, None, method="DELETE"):
            pass

    async def stream_lines(
        self, path: str, body: bytes | None = None
    ) -> AsyncGenerator[bytes, None]:
        # On loopback, compression would only cost time.
        headers = None if self._is_loopback else {"Accept-Encoding": "zstd"}
        async with self._open_response(path, body, headers=headers) as response:
            is_compressed = response.headers.get("Content-Encoding") == "zstd"
            decompressor = StreamDecompressor() if is_compressed else None
            line_start = bytearray()
            async for chunk in response.content.iter_chunked(_READ_SIZE_BYTES):
                for data in decompressor.decompress_chunk(chunk) if decompressor else (chunk,):
                    lines = split_lines(line_start, data)
                    self._check_size(len(line_start))
                    for line in lines:
                        yield line

    def decode_value(self, data: bytes, value_type: type[Value]) -> Value:
        try:
            return decode_strict_json(data, type=value_type)
        except (msgspec.DecodeError, UnicodeError, RecursionError) as error:
            raise UnavailableError(f"{self.url} sent a malformed response: {error}") from error

    @asynccontextmanager
    async def _open_response(
        self,
        path: str,
        body: bytes | None,
        *,
        method: str = "GET",
        headers: Mapping[str, str] | None = None,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        method, url = method if body is None else "POST", URL(self.url + path, encoded=True)
        try:
            async with self._session.request(
                method, url, data=body, headers=headers, allow_redirects=False
            ) as response:
                if response.status >= 300:
                    raise await self._read_error(response)
                yield response
        except CompressionError as error:
            raise UnavailableError(f"{self.url} sent a malformed response: {error}") from error
        except (aiohttp.ClientError, TimeoutError) as error:
            raise UnavailableError(f"{self.url} did not respond: {error}") from error

    async def _read_error(self, response: aiohttp.ClientResponse) -> GatewayError:
        prefix = f"{self.url} returned HTTP {response.status}"
        if response.content_type != "application/problem+json":
            # A proxy's own 404 or 409 says nothing about the request.
            return UnavailableError(f"{prefix} without a problem document", response.status)
        problem = self.decode_value(await self._read_body(response), Problem)
        retry_after = response.headers.get("Retry-After", "")
        retry_after_s = min(float(retry_after), 60.0) if retry_after.isdecimal() else 1.0
        return build_status_error(response.status, f"{prefix}: {problem.detail}", retry_after_s)

    async def _read_body(self, response: aiohttp.ClientResponse) -> bytes:
        chunks = []
        async for chunk in response.content.iter_any():
            self._check_size(response.content.total_bytes)
            chunks.append(chunk)
        return b"".join(chunks)

    def _check_size(self, size_bytes: int) -> None:
        if size_bytes > _MAX_DOCUMENT_SIZE_BYTES:
            raise UnavailableError(
                f"{self.url} sent a document of more than {_MAX_DOCUMENT_SIZE_BYTES} bytes"
            )
