"""Frames on a stream: a 4-byte big-endian length, then the payload."""

import asyncio
import logging
import struct
from typing import Final, cast

import msgspec

from venire.errors import VenireError

logger = logging.getLogger(__name__)

_LENGTH_PREFIX: Final = struct.Struct(">I")
_PREFIX_SIZE_BYTES: Final = _LENGTH_PREFIX.size
# `close` aborts a connection whose peer has not read the remaining output after this time.
CLOSE_TIMEOUT_S: Final = 2.0


class FrameTooLargeError(VenireError):
    """A length prefix exceeds `max_frame_size_bytes`."""


def encode_frame(payload: bytes | bytearray | memoryview) -> bytes:
    return _LENGTH_PREFIX.pack(len(payload)) + payload


class FrameConnection(asyncio.Protocol):
    """One connection with bounded input and output buffers. Subclasses override `handle_*`."""

    transport: asyncio.Transport

    def __init__(self, *, max_frame_size_bytes: int, max_buffer_size_bytes: int) -> None:
        self.max_frame_size_bytes = max_frame_size_bytes
        self.is_open = False
        self._loop = asyncio.get_running_loop()
        self.last_received_s = self._loop.time()
        self._max_buffer_size_bytes = max_buffer_size_bytes
        self._partial_frame = bytearray()
        # The size that `_partial_frame` must reach before parsing can make progress.
        self._required_size_bytes = 0
        self._writable_event = asyncio.Event()
        self._writable_event.set()
        self._closed_event = asyncio.Event()
        self._close_timer: asyncio.TimerHandle | None = None

    def handle_open(self) -> None:
        """Called after the TLS handshake. A VenireError aborts the connection."""

    def handle_frame(self, payload: bytes | memoryview) -> None:
        """Called for each frame. A VenireError or msgspec.DecodeError aborts the connection.

        `payload` is immutable and may be retained, which also retains the chunk that it came in.
        """
        raise NotImplementedError

    def handle_close(self) -> None:
        """Called once when a connection for which `handle_open` was called has ended."""

    @property
    def max_buffer_size_bytes(self) -> int:
        return self._max_buffer_size_bytes

    @max_buffer_size_bytes.setter
    def max_buffer_size_bytes(self, size_bytes: int) -> None:
        self._max_buffer_size_bytes = size_bytes
        if self.is_open:
            self._set_write_limits()

    @property
    def is_writable(self) -> bool:
        return self.is_open and self._writable_event.is_set() and not self.transport.is_closing()

    def send_frame(self, frame: bytes) -> bool:
        """Queue the result of `encode_frame`. Return False if closed or if the buffer is full."""
        if not self.is_writable:
            return False
        self.transport.write(frame)
        return True

    async def drain(self) -> None:
        """Wait until `send_frame` has buffer space or the connection has ended."""
        while not self._writable_event.is_set():
            await self._writable_event.wait()

    def close(self, *, timeout_s: float = CLOSE_TIMEOUT_S) -> None:
        """Stop delivering frames, flush the output and close."""
        if self.is_open:
            self.is_open = False
            self.transport.close()
            self._close_timer = self._loop.call_later(timeout_s, self.abort)

    def abort(self) -> None:
        """Close immediately and discard the output."""
        self.is_open = False
        if hasattr(self, "transport") and not self._closed_event.is_set():
            self.transport.abort()

    async def wait_closed(self) -> None:
        await self._closed_event.wait()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.is_open = True
        self.last_received_s = self._loop.time()
        self._set_write_limits()
        try:
            self.handle_open()
        except VenireError as error:
            self.reject_peer(error)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = False
        self._partial_frame.clear()
        self._writable_event.set()
        self._closed_event.set()
        if self._close_timer:
            self._close_timer.cancel()
        if hasattr(self, "transport"):
            self.handle_close()

    def pause_writing(self) -> None:
        self._writable_event.clear()

    def resume_writing(self) -> None:
        self._writable_event.set()

    def data_received(self, data: bytes) -> None:
        if not self.is_open:
            return
        self.last_received_s = self._loop.time()
        if partial_frame := self._partial_frame:
            if len(partial_frame) + len(data) < self._required_size_bytes:
                partial_frame += data
                return
            data = b"".join((partial_frame, data))
            partial_frame.clear()
        try:
            self._dispatch_frames(memoryview(data))
        except (VenireError, msgspec.DecodeError) as error:
            self.reject_peer(error)

    def _dispatch_frames(self, chunk: memoryview) -> None:
        offset = 0
        while self.is_open and (remaining_size := len(chunk) - offset):
            required_size = _PREFIX_SIZE_BYTES
            if remaining_size >= _PREFIX_SIZE_BYTES:
                (size_bytes,) = _LENGTH_PREFIX.unpack_from(chunk, offset)
                if size_bytes > self.max_frame_size_bytes:
                    raise FrameTooLargeError(
                        f"frame has {size_bytes=}, expected at most {self.max_frame_size_bytes}"
                    )
                required_size += size_bytes
            if remaining_size < required_size:
                self._required_size_bytes = required_size
                self._partial_frame += chunk[offset:]
                return
            self.handle_frame(chunk[offset + _PREFIX_SIZE_BYTES : offset + required_size])
            offset += required_size

    def _set_write_limits(self) -> None:
        # The other half of the bound is for the frame that crosses the high-water mark.
        self.transport.set_write_buffer_limits(high=max(1, self._max_buffer_size_bytes // 2))

    def reject_peer(self, error: Exception) -> None:
        peer_address = self.transport.get_extra_info("peername")
        logger.info("aborting connection", extra={"peer": peer_address, "error": str(error)[:300]})
        self.abort()
