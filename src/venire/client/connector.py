"""An aiohttp connector whose handshakes outlive a cancelled call."""

import asyncio
import ssl
from typing import Any

import aiohttp
from aiohttp.connector import Connection

from venire.runtime import cancel_tasks


class ShieldedConnector(aiohttp.TCPConnector):
    """The connection of a cancelled call joins the pool, so the gateway's handshake is not wasted.

    Cancelling uvloop's `create_connection` also closes the socket beneath its TLS layer, which then
    logs "Fatal error on SSL protocol" if the server's reply has already arrived.
    """

    def __init__(self, context: ssl.SSLContext | bool) -> None:
        super().__init__(limit=0, ssl=context)
        self._connect_tasks: set[asyncio.Task[Connection]] = set()

    async def connect(self, *arguments: Any, **options: Any) -> Connection:
        task = asyncio.create_task(super().connect(*arguments, **options))
        try:
            return await asyncio.shield(task)
        except asyncio.CancelledError:
            self._connect_tasks.add(task)
            task.add_done_callback(self._release_connection)
            raise

    async def close(self, *, abort_ssl: bool = False) -> None:
        await cancel_tasks(*self._connect_tasks)
        await super().close(abort_ssl=abort_ssl)

    def _release_connection(self, task: asyncio.Task[Connection]) -> None:
        self._connect_tasks.remove(task)
        if not task.cancelled() and task.exception() is None:
            task.result().release()
