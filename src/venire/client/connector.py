"""An aiohttp connector that bounds its handshakes, and lets them outlive a cancelled call."""

import asyncio
import ssl
import time
from collections import defaultdict
from contextvars import ContextVar
from typing import Any, Final

import aiohttp
from aiohappyeyeballs import start_connection
from aiohttp.client_proto import ResponseHandler
from aiohttp.client_reqrep import ConnectionKey
from aiohttp.connector import Connection

from venire.runtime import cancel_tasks
from venire.transport.tls_threads import HandshakeThreads

# Per gateway. A handshake costs several calls' CPU time, so without a bound a stall causes a
# longer one. A further call takes the first connection that is free or new.
_MAX_HANDSHAKE_COUNT: Final = 8

# If set, the task's next call first closes the gateway's connections that are idle for longer.
# Whatever stalled one connection, such as the restart of a NAT, has probably stalled those too.
max_idle_time_s: Final[ContextVar[float | None]] = ContextVar("max_idle_time_s", default=None)


class ShieldedConnector(aiohttp.TCPConnector):
    """The connection of a cancelled call joins the pool, so its handshake is not wasted."""

    def __init__(self, context: ssl.SSLContext | bool) -> None:
        super().__init__(limit=0, ssl=context)
        self._threads = HandshakeThreads()
        self._connect_tasks: set[asyncio.Task[Connection]] = set()
        self._handshake_tasks: defaultdict[ConnectionKey, set[object]] = defaultdict(set)

    async def connect(
        self, req: aiohttp.ClientRequest, *arguments: Any, **options: Any
    ) -> Connection:
        key = req.connection_key
        if (idle_time_s := max_idle_time_s.get()) is not None:
            max_idle_time_s.set(None)
            # aiohttp orders the idle connections by the time of their release.
            idle_connections = self._conns.get(key)
            while idle_connections and idle_connections[0][1] < time.monotonic() - idle_time_s:
                idle_connections.popleft()[0].abort()
        if connection := await self._get(key, []):
            return connection
        task = asyncio.create_task(super().connect(req, *arguments, **options))
        try:
            return await asyncio.shield(task)
        except asyncio.CancelledError:
            if task not in self._handshake_tasks[key]:
                task.cancel()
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
        else:
            self._release_waiter()  # The task may have been woken in place of another.

    async def _wrap_create_connection(
        self, *arguments: Any, **options: Any
    ) -> tuple[asyncio.Transport, ResponseHandler]:
        """Run the TLS handshake in a thread, and so on another core."""
        if not options["ssl"]:
            return await super()._wrap_create_connection(*arguments, **options)
        protocol = arguments[0]()
        try:
            async with asyncio.timeout(options["timeout"].sock_connect):
                tcp_socket = await start_connection(
                    options["addr_infos"], happy_eyeballs_delay=self._happy_eyeballs_delay
                )
                await self._threads.start_tls(
                    protocol, tcp_socket, options["ssl"], options["server_hostname"]
                )
        except TimeoutError:
            raise
        except OSError as error:
            raise aiohttp.ClientConnectorError(options["req"].connection_key, error) from error
        return protocol.transport, protocol

    # The methods below extend aiohttp's queue of calls that wait for a connection.

    def _available_connections(self, key: ConnectionKey) -> int:
        return key in self._conns or len(self._handshake_tasks[key]) < _MAX_HANDSHAKE_COUNT

    async def _create_connection(
        self, req: aiohttp.ClientRequest, *arguments: Any
    ) -> ResponseHandler:
        tasks = self._handshake_tasks[req.connection_key]
        tasks.add(asyncio.current_task())
        try:
            return await super()._create_connection(req, *arguments)
        finally:
            tasks.remove(asyncio.current_task())
            self._release_waiter()

    def _release(self, *arguments: Any, **options: Any) -> None:
        super()._release(*arguments, **options)
        self._release_waiter()
