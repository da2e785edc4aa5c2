"""Child processes that terminate the client API's TLS.

Clients open connections when latency rises. On the gateway's own loop, their handshakes would
raise it further: journal/scale-out.md.
"""

import asyncio
import socket
from collections import OrderedDict
from contextlib import suppress
from functools import partial
from typing import Final

import msgspec

from venire.gateway.children import ChildConnection, Ping, ProcessConnection
from venire.gateway.frontend.https import HttpsContext
from venire.gateway.requests import RequestService
from venire.replica.processes import fork_child
from venire.runtime import BackgroundTasks, run_together
from venire.service import run_service
from venire.transport.accepting import (
    BACKLOG_SIZE,
    AnonymousConnection,
    Listener,
    open_server_sockets,
)

_PROCESS_COUNT: Final = 2
_HANDSHAKE_TIMEOUT_S: Final = 10.0
# Per process. At about 2 ms of CPU each, this many finish within the timeout.
_MAX_HANDSHAKE_COUNT: Final = 4096
_MAX_BUFFER_SIZE_BYTES: Final = 128 * 1024
# How long a slow client may take to read the end of its last response.
_FLUSH_TIMEOUT_S: Final = 30.0
# A client is stalled while its write buffer is full. Its backend connection is then not read, so
# the gateway's limits on idle connections cannot end it.
_STALL_TIMEOUT_S: Final = 75.0
_MAX_STALLED_CLIENT_COUNT: Final = 1024
_SHUTDOWN_TIMEOUT_S: Final = 1.0
_MAINTENANCE_INTERVAL_S: Final = 0.5


class _Endpoint(AnonymousConnection):
    """Writes its input to `peer`, and reads only while `peer` can be written to."""

    def __init__(self, peer: "_Endpoint | None" = None) -> None:
        super().__init__(max_frame_size_bytes=0, max_buffer_size_bytes=_MAX_BUFFER_SIZE_BYTES)
        self.peer: _Endpoint = peer or _Endpoint(self)

    def data_received(self, data: bytes) -> None:
        if self.peer.is_open and not self.peer.transport.is_closing():
            self.peer.transport.write(data)

    def pause_writing(self) -> None:
        if self.peer.is_open:
            self.peer.transport.pause_reading()

    def resume_writing(self) -> None:
        if self.peer.is_open:
            self.peer.transport.resume_reading()

    def handle_close(self) -> None:
        self.peer.close(timeout_s=_FLUSH_TIMEOUT_S)


class _ClientEndpoint(_Endpoint):
    def __init__(self, proxy: "TlsProxy") -> None:
        super().__init__()
        self._proxy = proxy
        # Input that came with the end of the handshake. None once forwarding has started.
        self._early_data: bytes | None = b""

    def handle_open(self) -> None:
        self.handshake_end_event.set()
        self.transport.pause_reading()
        self._proxy.add_client(self)

    def data_received(self, data: bytes) -> None:
        if self._early_data is None:
            super().data_received(data)
        else:
            self._early_data += data

    def pause_writing(self) -> None:
        super().pause_writing()
        self._proxy.stall_times_s[self] = self._loop.time()

    def resume_writing(self) -> None:
        self._proxy.stall_times_s.pop(self, None)
        super().resume_writing()

    def handle_close(self) -> None:
        self._proxy.stall_times_s.pop(self, None)
        super().handle_close()

    def start_forwarding(self) -> None:
        early_data, self._early_data = self._early_data, None
        self.transport.resume_reading()
        self.data_received(early_data or b"")


class TlsProxy:
    """Forwards each TLS connection to its own connection to the Unix socket `backend_address`."""

    def __init__(self, https: HttpsContext, backend_address: bytes) -> None:
        self._https = https
        self._backend_address = backend_address
        self._tasks = BackgroundTasks()
        self._clients: set[_ClientEndpoint] = set()
        self.stall_times_s: OrderedDict[_ClientEndpoint, float] = OrderedDict()

    async def run(self, server_sockets: list[socket.socket]) -> None:
        """Serve until cancelled, and then forward what the backend has already written."""
        listener = Listener(
            partial(_ClientEndpoint, self),
            ssl_context=self._https.context,
            max_handshake_count=_MAX_HANDSHAKE_COUNT,
            handshake_timeout_s=_HANDSHAKE_TIMEOUT_S,
        )
        try:
            await run_together(
                listener.serve_sockets(server_sockets), self._tasks.run(), self._run_maintenance()
            )
        finally:
            with suppress(TimeoutError):
                async with asyncio.timeout(_SHUTDOWN_TIMEOUT_S):
                    for client in list(self._clients):
                        await client.wait_closed()

    def add_client(self, client: _ClientEndpoint) -> None:
        self._clients.add(client)
        self._tasks.start(self._forward_client(client))

    async def _forward_client(self, client: _ClientEndpoint) -> None:
        # uvloop cannot dial an abstract address. A Unix socket connects or fails without waiting.
        with suppress(OSError), socket.socket(socket.AF_UNIX) as backend_socket:
            backend_socket.setblocking(False)
            backend_socket.connect(self._backend_address)
            await asyncio.get_running_loop().create_unix_connection(
                lambda: client.peer, sock=backend_socket.dup()
            )
        if client.is_open and client.peer.is_open:
            client.start_forwarding()
        else:
            client.abort()
            client.peer.abort()
        await client.wait_closed()
        self._clients.remove(client)

    async def _run_maintenance(self) -> None:
        while True:
            await asyncio.sleep(_MAINTENANCE_INTERVAL_S)
            self._https.reload_certificate()
            self._abort_stalled_clients()

    def _abort_stalled_clients(self) -> None:
        expiry_time_s = asyncio.get_running_loop().time() - _STALL_TIMEOUT_S
        while self.stall_times_s and (
            len(self.stall_times_s) > _MAX_STALLED_CLIENT_COUNT
            or next(iter(self.stall_times_s.values())) < expiry_time_s
        ):
            client, _ = self.stall_times_s.popitem(last=False)
            client.abort()


class _ParentConnection(ProcessConnection[Ping]):
    decoder = msgspec.msgpack.Decoder(Ping)

    def handle_message(self, message: Ping) -> None:
        self.send_message(message)


class _ProxyConnection(ChildConnection[Ping]):
    decoder = _ParentConnection.decoder

    def handle_message(self, message: Ping) -> None:
        pass


class TlsProxyPool:
    """The gateway's end of its proxies. Create it before any thread or event loop exists."""

    def __init__(self, https: HttpsContext, *, listen_address: str, gateway_name: str) -> None:
        server_sockets = list(open_server_sockets(listen_address))
        # Linux assigns an abstract address. The proxies inherit this socket, so no other process
        # can take the address while they run.
        self.backend_socket = socket.socket(socket.AF_UNIX)
        self.backend_socket.bind("")
        self.backend_socket.listen(BACKLOG_SIZE)

        async def serve(parent_socket: socket.socket) -> None:
            proxy = TlsProxy(https, self.backend_socket.getsockname())
            _, parent = await asyncio.get_running_loop().create_unix_connection(
                _ParentConnection, sock=parent_socket
            )
            async with asyncio.TaskGroup() as group:
                server = group.create_task(proxy.run(server_sockets))
                await parent.wait_closed()
                server.cancel()

        def run_proxy(parent_socket: socket.socket) -> None:
            run_service(serve(parent_socket), name=f"{gateway_name}/https")

        self._child_sockets = [fork_child(run_proxy, name="https") for _ in range(_PROCESS_COUNT)]
        for server_socket in server_sockets:
            server_socket.close()

    async def run(self, requests: RequestService) -> None:
        connections = {_ProxyConnection("TLS proxy"): end for end in self._child_sockets}
        requests.children += connections
        await run_together(*(connection.run(end) for connection, end in connections.items()))
