"""A node's connection to one gateway."""

import time
from typing import Final, Protocol

import msgspec

from venire.protocol.messages import MAX_MESSAGE_SIZE_BYTES, CompressedTask, GatewayMessage
from venire.transport.compression import decompress_task
from venire.transport.messaging import MessageConnection

# The estimated clock offset may rise at this rate, which exceeds the drift of any real clock.
_MAX_CLOCK_DRIFT: Final = 1e-3


class SessionHandler(Protocol):
    def handle_message(self, session: "Session", message: GatewayMessage) -> None: ...

    def handle_close(self, session: "Session") -> None: ...


class Session(MessageConnection[GatewayMessage]):
    decoder = msgspec.msgpack.Decoder(GatewayMessage)

    def __init__(self, gateway_name: str, handler: SessionHandler) -> None:
        super().__init__(
            max_frame_size_bytes=MAX_MESSAGE_SIZE_BYTES,
            max_buffer_size_bytes=8 * MAX_MESSAGE_SIZE_BYTES,
        )
        self.gateway_name = gateway_name
        # Models that this gateway failed to deliver. Its next Directory clears them.
        self.unavailable_model_ids: set[bytes] = set()
        self._handler = handler
        self._clock_offset_ms = float("inf")
        self._sample_time_ms = 0.0

    def handle_message(self, message: GatewayMessage) -> None:
        if isinstance(message, CompressedTask):
            message = decompress_task(message)
        self._handler.handle_message(self, message)

    def handle_close(self) -> None:
        self._handler.handle_close(self)

    def measure_age_ms(self, sent_ms: float) -> float:
        """Return how much longer than the fastest message so far this message took to arrive.

        This needs no synchronised clocks, and includes time spent in a paused node's socket.
        """
        now_ms = time.monotonic() * 1000
        drift_ms = (now_ms - self._sample_time_ms) * _MAX_CLOCK_DRIFT
        self._clock_offset_ms = min(self._clock_offset_ms + drift_ms, now_ms - sent_ms)
        self._sample_time_ms = now_ms
        return now_ms - sent_ms - self._clock_offset_ms
