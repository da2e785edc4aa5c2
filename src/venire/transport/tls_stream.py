"""TLS over a plain transport, without per-connection buffers: journal/connections.md.

The event loop's own TLS gives each connection a 256 KiB read buffer and two memory BIOs that keep
their largest size. Here all connections of a thread share one pair of BIOs, which is empty whenever
control leaves this module. OpenSSL itself holds an incomplete record.
"""

import asyncio
import socket
import ssl
import threading
from collections.abc import Awaitable
from contextlib import suppress
from typing import Any, Final, cast

from venire.transport.framing import CLOSE_TIMEOUT_S
from venire.transport.tcp import connect_tcp
from venire.transport.tls_limits import HandshakeLimit

# The largest plaintext of a TLS record, so that one read consumes a whole record.
MAX_RECORD_SIZE_BYTES: Final = 16 * 1024


class Bios:
    def __init__(self) -> None:
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()


class _SharedBios(Bios, threading.local):
    pass


_SHARED_BIOS: Final = _SharedBios()
_DETACHED_PROTOCOL: Final = asyncio.Protocol()


async def connect_tls(
    protocol: asyncio.Protocol, host: str, port: int, context: ssl.SSLContext, server_hostname: str
) -> None:
    """Return after `protocol.connection_made`, or raise OSError. The caller sets the timeout."""
    stream = TlsStream(context, server_hostname)
    await stream.open_connection(connect_tcp(stream, host, port), protocol)


async def accept_tls(
    protocol: asyncio.Protocol, peer_socket: socket.socket, context: ssl.SSLContext
) -> None:
    """Like `connect_tls`, for the server's side of an accepted socket."""
    stream, loop = TlsStream(context, None), asyncio.get_running_loop()
    await stream.open_connection(
        loop.connect_accepted_socket(lambda: stream, peer_socket), protocol
    )


class TlsStream(asyncio.Protocol, asyncio.Transport):
    """The protocol of the socket's transport, and the transport of the application's protocol."""

    _transport: asyncio.Transport

    def __init__(
        self, context: ssl.SSLContext, server_hostname: str | None, bios: Bios = _SHARED_BIOS
    ) -> None:
        self._incoming, self._outgoing = bios.incoming, bios.outgoing
        self.ssl_object = context.wrap_bio(
            self._incoming, self._outgoing, server_hostname is None, server_hostname
        )
        self._protocol = _DETACHED_PROTOCOL
        # During the handshake: the protocol to attach, and the future of the handshake's error.
        self._handshake: tuple[asyncio.Protocol, asyncio.Future[Exception | None]] | None = None
        self._limit = HandshakeLimit() if server_hostname is None else None
        self._is_closing = False

    async def open_connection(self, connect: Awaitable[object], protocol: asyncio.Protocol) -> None:
        future = asyncio.get_running_loop().create_future()
        self._handshake = protocol, future
        # If this is cancelled, uvloop closes the socket without calling `connection_lost`. The
        # ClientHello is sent only afterwards, so `protocol` cannot be attached by then.
        await connect
        try:
            self.data_received(b"")
            if error := await future:
                raise error
        except BaseException:
            self.abort()
            if self._handshake:
                # The error's traceback can keep this object until a garbage collection.
                del self.ssl_object
            raise
        finally:
            self._limit = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        if self._transport.is_closing():
            return
        handshake, chunks, has_ended = self._handshake, [], False
        self._incoming.write(data)
        try:
            if handshake:
                self.ssl_object.do_handshake()
                self._handshake = None
            while self._incoming.pending and not has_ended:
                chunks.append(self.ssl_object.read(MAX_RECORD_SIZE_BYTES))
                has_ended = not chunks[-1]
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            # An invalid record that arrives with the end of the handshake also fails the handshake.
            self._handshake = handshake
            self._fail_handshake(error)
            has_ended = True
        finally:
            self._incoming.read()
            sent = self._flush_output()
        if self._handshake and self._limit:
            try:
                self._limit.check_step(data, sent)
            except ssl.SSLError as error:
                self._fail_handshake(error)
        if handshake and not self._handshake and not handshake[1].done():
            self._protocol, future = handshake
            future.set_result(None)
            self._protocol.connection_made(self)
        if not self._is_closing and (plaintext := b"".join(chunks)):
            self._protocol.data_received(plaintext)
        if has_ended:
            self.eof_received()

    def eof_received(self) -> None:
        self.close()
        self._transport.close()
        if self._transport.get_write_buffer_size():
            asyncio.get_running_loop().call_later(CLOSE_TIMEOUT_S, self.abort)

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail_handshake(exc or ConnectionResetError("the peer closed during the handshake"))
        # Without the reference cycle, OpenSSL's state is freed before the next garbage collection.
        protocol, self._protocol = self._protocol, _DETACHED_PROTOCOL
        protocol.connection_lost(exc)

    def pause_writing(self) -> None:
        self._protocol.pause_writing()

    def resume_writing(self) -> None:
        self._protocol.resume_writing()

    def write(self, data: bytes | bytearray | memoryview) -> None:
        if self.is_closing():
            return
        try:
            self.ssl_object.write(data)
        except ssl.SSLError:
            self.abort()
        finally:
            self._flush_output()

    def close(self) -> None:
        """Send `close_notify`, and discard input until the peer closes. The caller sets a timeout.

        Closing the socket with unread input would reset it, and the peer could lose the output.
        """
        if not self.is_closing():
            self._is_closing = True
            with suppress(ssl.SSLError):
                self.ssl_object.unwrap()
            self._flush_output()
            self._transport.resume_reading()

    def abort(self) -> None:
        self._is_closing = True
        self._transport.abort()

    def is_closing(self) -> bool:
        return self._is_closing or self._transport.is_closing()

    def set_protocol(self, protocol: asyncio.BaseProtocol) -> None:
        self._protocol = cast(asyncio.Protocol, protocol)

    def pause_reading(self) -> None:
        self._transport.pause_reading()

    def resume_reading(self) -> None:
        self._transport.resume_reading()

    def set_write_buffer_limits(self, high: int | None = None, low: int | None = None) -> None:
        self._transport.set_write_buffer_limits(high, low)

    def get_write_buffer_size(self) -> int:
        return self._transport.get_write_buffer_size()

    def get_extra_info(self, name: str, default: Any = None) -> Any:
        if name == "peercert":
            return self.ssl_object.getpeercert()
        if name == "ssl_object":
            return self.ssl_object
        return self._transport.get_extra_info(name, default)

    def _flush_output(self) -> bytes:
        if (ciphertext := self._outgoing.read()) and not self._transport.is_closing():
            self._transport.write(ciphertext)
        return ciphertext

    def _fail_handshake(self, error: Exception) -> None:
        if self._handshake and not (future := self._handshake[1]).done():
            future.set_result(error)
