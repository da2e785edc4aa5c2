"""TLS handshakes in threads, so that they delay no established connection: journal/frontends.md.

A key exchange takes up to 3 ms, during which OpenSSL does not hold the GIL.
"""

import asyncio
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from copy import copy
from typing import Final
from weakref import WeakValueDictionary

from venire.transport.tls_limits import HandshakeLimit
from venire.transport.tls_stream import MAX_RECORD_SIZE_BYTES, Bios, TlsStream

_THREAD_COUNT: Final = 4


class HandshakeThreads:
    """Shares the threads equally among the peers' hosts."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._executor = ThreadPoolExecutor(_THREAD_COUNT, "handshake")
        self._semaphores = WeakValueDictionary[tuple[str, bool], asyncio.Semaphore]()

    async def start_tls(
        self,
        protocol: asyncio.Protocol,
        peer_socket: socket.socket,
        context: ssl.SSLContext,
        server_hostname: str | None = None,
    ) -> None:
        """Like `accept_tls`, or with `server_hostname` the client's side of a connected socket."""
        bios = Bios()
        with ExitStack() as stack:
            stack.enter_context(peer_socket).setblocking(False)
            stream = _PrivateStream(context, server_hostname, bios)
            await self._run_handshake(stream.ssl_object, bios, peer_socket)
            stack.pop_all()
        connect = self._loop.connect_accepted_socket(lambda: stream, peer_socket)
        await stream.open_connection(connect, protocol)

    async def _run_handshake(
        self, ssl_object: ssl.SSLObject, bios: Bios, peer_socket: socket.socket
    ) -> None:
        host, is_first_step = peer_socket.getpeername()[0], True
        limit, received = HandshakeLimit(), b""
        while True:
            if ssl_object.server_side or not is_first_step:
                if not (received := await self._loop.sock_recv(peer_socket, MAX_RECORD_SIZE_BYTES)):
                    raise ConnectionResetError("the peer closed during the handshake")
                bios.incoming.write(received)
            # A handshake that has begun does not wait behind those that have not.
            semaphore = asyncio.Semaphore(_THREAD_COUNT)
            async with self._semaphores.setdefault((host, is_first_step), semaphore):
                error = await self._loop.run_in_executor(self._executor, _run_step, ssl_object)
            if error is None:
                return
            sent, is_first_step = bios.outgoing.read(), False
            await self._loop.sock_sendall(peer_socket, sent)
            if not isinstance(error, ssl.SSLWantReadError):
                # Raising `error` itself would form a cycle that keeps the TLS state.
                raise copy(error)
            if ssl_object.server_side:
                limit.check_step(received, sent)


def _run_step(ssl_object: ssl.SSLObject) -> ssl.SSLError | None:
    try:
        ssl_object.do_handshake()
    except ssl.SSLError as error:
        return error.with_traceback(None)
    return None


class _PrivateStream(TlsStream):
    """A thread cannot use the loop's BIOs. These pass one record at a time, and so stay small."""

    def data_received(self, data: bytes) -> None:
        for start in range(0, len(data) or 1, MAX_RECORD_SIZE_BYTES):
            super().data_received(data[start : start + MAX_RECORD_SIZE_BYTES])

    def write(self, data: bytes | bytearray | memoryview) -> None:
        for start in range(0, len(data), MAX_RECORD_SIZE_BYTES):
            super().write(data[start : start + MAX_RECORD_SIZE_BYTES])

    def close(self) -> None:
        """A client has no output that its peer needs, so it does not wait for that peer."""
        super().close()
        if not self.ssl_object.server_side:
            self._transport.close()
