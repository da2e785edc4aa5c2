"""A connector that refuses gateways whose certificates the operator's CA has revoked."""

import asyncio
import math
import ssl
import time
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any, Final

import aiohttp
import msgspec
from aiohttp.connector import Connection

from venire.client.connector import ShieldedConnector
from venire.runtime import cancel_tasks
from venire.transport.revocation import MAX_PEM_SIZE_BYTES, REVOCATIONS_PATH, RevocationSet
from venire.transport.tls import TlsError

REFRESH_INTERVAL_S: Final = 60.0
# The first call waits at most this long for the revocations.
_FIRST_REFRESH_TIMEOUT_S: Final = 1.0
_FETCH_TIMEOUT_S: Final = 10.0


class RevocationCheckingConnector(ShieldedConnector):
    """It asks every gateway, because one that is impersonated conceals its own revocation."""

    def __init__(self, context: ssl.SSLContext, ca_path: Path, gateway_urls: Sequence[str]) -> None:
        self._revocations = RevocationSet(ca_path, skips_unreadable_file=True)
        super().__init__(context)
        self._context = context
        self._gateway_urls = gateway_urls
        self._fetch_tasks: list[asyncio.Task[None]] = []
        self._refresh_time_s = -math.inf
        self._reply_count = 0
        self._first_refresh_event = asyncio.Event()

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        if time.monotonic() >= self._refresh_time_s + REFRESH_INTERVAL_S:
            self._start_refresh()
        await self._first_refresh_event.wait()
        connection = await super().connect(*arguments, **options)
        if connection.transport and self._revocations.is_revoked_peer(connection.transport):
            connection.close()
            raise aiohttp.ClientConnectionError("its certificate is revoked")
        return connection

    async def close(self, *, abort_ssl: bool = False) -> None:
        await cancel_tasks(*self._fetch_tasks)
        await super().close(abort_ssl=abort_ssl)

    def _start_refresh(self) -> None:
        self._refresh_time_s = time.monotonic()
        tasks = [asyncio.create_task(self._fetch_revocations(url)) for url in self._gateway_urls]
        waiter = asyncio.create_task(self._wait_for_fetches(tasks))
        self._fetch_tasks = [*tasks, waiter]

    async def _wait_for_fetches(self, tasks: list[asyncio.Task[None]]) -> None:
        await asyncio.wait(tasks, timeout=_FIRST_REFRESH_TIMEOUT_S)
        self._first_refresh_event.set()

    async def _fetch_revocations(self, url: str) -> None:
        """The request carries no API key. If the file is read-only, the set stays in memory."""
        with suppress(aiohttp.ClientError, OSError, TlsError, msgspec.DecodeError, UnicodeError):
            async with (
                asyncio.timeout(_FETCH_TIMEOUT_S),
                aiohttp.ClientSession(
                    connector=ShieldedConnector(self._context),
                    headers={"Accept-Encoding": "identity"},
                    auto_decompress=False,
                ) as session,
                session.get(url + REVOCATIONS_PATH, allow_redirects=False) as response,
            ):
                response.raise_for_status()
                content = bytearray()
                async for chunk in response.content.iter_any():
                    content += chunk
                    if len(content) > MAX_PEM_SIZE_BYTES:
                        return
                fields = msgspec.json.decode(content, type=dict[str, str])
                self._revocations.merge_pem(fields.get("pem", ""))
                self._reply_count += 1
                if self._reply_count > 1:
                    self._first_refresh_event.set()
                self._revocations.synchronize_file()
