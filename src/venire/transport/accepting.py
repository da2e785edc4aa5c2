"""Accepts connections, and bounds those whose peers have not authenticated yet."""

import asyncio
import logging
import random
import socket
import ssl
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import ExitStack
from typing import Any, Final

from venire.runtime import BackgroundTasks, run_together
from venire.transport.dialing import parse_address
from venire.transport.framing import FrameConnection
from venire.transport.tcp import select_congestion_control
from venire.transport.tls_stream import accept_tls
from venire.transport.tls_threads import HandshakeThreads

logger = logging.getLogger(__name__)

BACKLOG_SIZE: Final = 4096
_ACCEPT_RETRY_S: Final = 0.1
# A handshake's timeout is counted in this many ticks of the loop. A pause of this process counts as
# one tick at most, so it ends no connection whose peer is waiting.
_TIMEOUT_TICK_COUNT: Final = 10
# More would lengthen loop iterations, and so delay the established connections, for little gain.
_ACCEPTS_PER_ITERATION: Final = 4
# Without the key exchange, a connection costs the loop about a tenth as much.
_ACCEPTS_WITH_THREADS: Final = 32


class AnonymousConnection(FrameConnection):
    """Its peer has no certificate, and authenticates by message."""

    def __init__(self, *, max_frame_size_bytes: int, max_buffer_size_bytes: int) -> None:
        super().__init__(
            max_frame_size_bytes=max_frame_size_bytes, max_buffer_size_bytes=max_buffer_size_bytes
        )
        # A subclass sets this once the peer has authenticated.
        self.handshake_end_event = asyncio.Event()

    def connection_lost(self, exc: Exception | None) -> None:
        self.handshake_end_event.set()
        super().connection_lost(exc)

    async def wait_for_authentication(self) -> None:
        try:
            await self.handshake_end_event.wait()
        finally:
            if not self.handshake_end_event.is_set():
                self.abort()


class Listener:
    """Bounds the number and the duration of handshakes, from the TCP accept to authentication.

    At the limit, a new connection replaces one of two random handshakes: that whose host has more.
    Stalled handshakes therefore exclude nobody, even if they come from many hosts or from the
    same proxy as the honest ones, and under overload the oldest handshakes still finish.
    """

    def __init__(
        self,
        create_connection: Callable[[], asyncio.Protocol],
        *,
        ssl_context: ssl.SSLContext | Callable[[], ssl.SSLContext] | None,
        max_handshake_count: int = 256,
        handshake_timeout_s: float = 10.0,
        threads: HandshakeThreads | None = None,
    ) -> None:
        self._create_connection = create_connection
        self._ssl_context = ssl_context
        self._max_handshake_count = max_handshake_count
        self._handshake_timeout_s = handshake_timeout_s
        self._accept_tls = threads.start_tls if threads else accept_tls
        self._accept_count = _ACCEPTS_WITH_THREADS if threads else _ACCEPTS_PER_ITERATION
        self._loop = asyncio.get_running_loop()
        self._tasks = BackgroundTasks()
        self._hosts: dict[asyncio.Task[Any], str] = {}
        self._host_counts: Counter[str] = Counter()
        self._tick_counts: dict[asyncio.Task[Any], int] = {}

    async def serve_sockets(self, sockets: Iterable[socket.socket]) -> None:
        """Accept from `sockets` until cancelled, and then close them."""
        with ExitStack() as stack:
            server_sockets = [stack.enter_context(item) for item in sockets]
            await run_together(
                self._tasks.run(),
                self._expire_handshakes(),
                *map(self._accept_connections, server_sockets),
            )

    async def _expire_handshakes(self) -> None:
        while True:
            await asyncio.sleep(self._handshake_timeout_s / _TIMEOUT_TICK_COUNT)
            for task in self._tick_counts:
                self._tick_counts[task] += 1
                if self._tick_counts[task] == _TIMEOUT_TICK_COUNT:
                    task.cancel()

    async def _accept_connections(self, server_socket: socket.socket) -> None:
        while True:
            try:
                self._start_handshake(*await self._loop.sock_accept(server_socket))
                for _ in range(self._accept_count - 1):
                    self._start_handshake(*server_socket.accept())
            except BlockingIOError:
                continue
            except OSError as error:
                logger.warning("cannot accept a connection", extra={"error": error})
                await asyncio.sleep(_ACCEPT_RETRY_S)

    def _start_handshake(self, peer_socket: socket.socket, peer_address: tuple[str, int]) -> None:
        self._tasks.start(self._run_handshake(peer_socket, peer_address[0]))

    async def _run_handshake(self, peer_socket: socket.socket, host: str) -> None:
        # A variable for the task would form a cycle with its CancelledError, which would keep the
        # TLS state of an evicted handshake until a garbage collection.
        self._add_handshake(asyncio.current_task(), host)
        connection = self._create_connection()
        try:
            context = self._ssl_context() if callable(self._ssl_context) else self._ssl_context
            if context is None:
                # If this is cancelled, uvloop closes the socket without calling `connection_lost`.
                await asyncio.shield(
                    self._loop.connect_accepted_socket(lambda: connection, peer_socket)
                )
            else:
                await self._accept_tls(connection, peer_socket, context)
            if isinstance(connection, AnonymousConnection):
                await connection.wait_for_authentication()
        except OSError as error:
            logger.debug("handshake failed", extra={"error": error})
        except Exception:
            # Data that arrives with the end of the handshake is handled in this task.
            logger.exception("a connection failed")
        finally:
            self._remove_handshake(asyncio.current_task())

    def _add_handshake(self, task: asyncio.Task[Any] | None, host: str) -> None:
        assert task is not None
        if len(self._hosts) >= self._max_handshake_count:
            candidates = random.sample(list(self._hosts), 2)
            evicted = max(candidates, key=lambda other: self._host_counts[self._hosts[other]])
            self._remove_handshake(evicted)
            evicted.cancel()
        self._hosts[task], self._tick_counts[task] = host, 0
        self._host_counts[host] += 1

    def _remove_handshake(self, task: asyncio.Task[Any] | None) -> None:
        if task and (host := self._hosts.pop(task, None)) is not None:
            del self._tick_counts[task]
            self._host_counts[host] -= 1
            if not self._host_counts[host]:
                del self._host_counts[host]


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
