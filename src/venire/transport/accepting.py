"""Incoming TLS connections from peers that have no certificate and authenticate by message."""

import asyncio
import logging
import socket
import ssl
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack
from typing import Final

from venire.runtime import BackgroundTasks, run_together
from venire.transport.dialing import parse_address
from venire.transport.framing import FrameConnection
from venire.transport.tcp import select_congestion_control
from venire.transport.tls_stream import accept_tls
from venire.transport.tls_threads import HandshakeThreads

logger = logging.getLogger(__name__)

BACKLOG_SIZE: Final = 4096
_ACCEPT_RETRY_S: Final = 0.1
# More would lengthen loop iterations, and so delay the established connections, for little gain.
_MAX_ACCEPTS_PER_ITERATION: Final = 4


class AnonymousConnection(FrameConnection):
    def __init__(self, *, max_frame_size_bytes: int, max_buffer_size_bytes: int) -> None:
        super().__init__(
            max_frame_size_bytes=max_frame_size_bytes, max_buffer_size_bytes=max_buffer_size_bytes
        )
        # A subclass sets this once the peer has authenticated.
        self.handshake_end_event = asyncio.Event()

    def connection_lost(self, exc: Exception | None) -> None:
        self.handshake_end_event.set()
        super().connection_lost(exc)


class Listener:
    """Bounds the number and the duration of handshakes, from the TCP accept to authentication.

    At the limit, a new connection replaces the oldest handshake of the host that has the most, or
    is closed if its own host has about as many. One host therefore cannot exclude the others,
    and in a burst of honest reconnections the handshakes in progress still finish.
    """

    def __init__(
        self,
        create_connection: Callable[[], AnonymousConnection],
        *,
        ssl_context: ssl.SSLContext,
        max_handshake_count: int,
        handshake_timeout_s: float,
        threads: HandshakeThreads | None = None,
    ) -> None:
        self._accept_tls = threads.start_tls if threads else accept_tls
        self._create_connection = create_connection
        self._ssl_context = ssl_context
        self._max_handshake_count = max_handshake_count
        self._handshake_timeout_s = handshake_timeout_s
        self._loop = asyncio.get_running_loop()
        self._tasks = BackgroundTasks()
        self._hosts: dict[asyncio.Task[None], str] = {}

    async def serve_sockets(self, sockets: Iterable[socket.socket]) -> None:
        """Accept from `sockets` until cancelled, and then close them."""
        with ExitStack() as stack:
            server_sockets = [stack.enter_context(item) for item in sockets]
            await run_together(self._tasks.run(), *map(self._accept_connections, server_sockets))

    async def _accept_connections(self, server_socket: socket.socket) -> None:
        while True:
            try:
                self._start_handshake(*await self._loop.sock_accept(server_socket))
                for _ in range(_MAX_ACCEPTS_PER_ITERATION - 1):
                    self._start_handshake(*server_socket.accept())
            except BlockingIOError:
                continue
            except OSError as error:
                logger.warning("cannot accept a connection", extra={"error": error})
                await asyncio.sleep(_ACCEPT_RETRY_S)

    def _start_handshake(self, peer_socket: socket.socket, peer_address: tuple[str, int]) -> None:
        host = peer_address[0]
        if len(self._hosts) < self._max_handshake_count or self._evict_handshake(host):
            task = self._tasks.start(self._run_handshake(peer_socket))
            self._hosts[task] = host
            task.add_done_callback(lambda task: self._hosts.pop(task, None))
        else:
            peer_socket.close()

    def _evict_handshake(self, new_host: str) -> bool:
        counts = Counter(self._hosts.values())
        [(busiest_host, count)] = counts.most_common(1)
        if count <= counts[new_host] + 1:
            return False
        task = next(task for task, host in self._hosts.items() if host == busiest_host)
        del self._hosts[task]
        task.cancel()
        return True

    async def _run_handshake(self, peer_socket: socket.socket) -> None:
        connection = self._create_connection()
        try:
            async with asyncio.timeout(self._handshake_timeout_s):
                await self._accept_tls(connection, peer_socket, self._ssl_context)
                await connection.handshake_end_event.wait()
        except OSError as error:
            logger.debug("handshake failed", extra={"error": error})
        finally:
            if not connection.handshake_end_event.is_set():
                connection.abort()


def open_server_sockets(address: str, *, is_unpaced: bool = False) -> Iterator[socket.socket]:
    """Yield a listening socket for each IP address of `address`.

    Processes share a port by inheriting these sockets. With SO_REUSEPORT, a paused process would
    still be assigned connections, and so would another gateway with the same address.

    `is_unpaced` replaces the host's congestion control. That speeds up short messages, but slows
    long transfers over a lossy link.
    """
    results = socket.getaddrinfo(*parse_address(address), type=socket.SOCK_STREAM)
    for family, *_, socket_address in dict.fromkeys(results):
        server_socket = socket.create_server(socket_address, family=family, backlog=BACKLOG_SIZE)
        server_socket.setblocking(False)
        if is_unpaced:
            select_congestion_control(server_socket)
        yield server_socket
