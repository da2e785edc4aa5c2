"""A node's connection to one gateway."""

from typing import Protocol

import msgspec

from venire.clock import RemoteClock
from venire.protocol.messages import MAX_MESSAGE_SIZE_BYTES, Claim, GatewayMessage
from venire.transport.compression import compress_claim
from venire.transport.messaging import MessageConnection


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
        self._gateway_clock = RemoteClock()

    def send_message(self, message: object) -> bool:
        if isinstance(message, Claim):
            message = compress_claim(message)
        return super().send_message(message)

    def handle_message(self, message: GatewayMessage) -> None:
        self._handler.handle_message(self, message)

    def handle_close(self) -> None:
        self._handler.handle_close(self)

    def measure_age_ms(self, sent_ms: float) -> float:
        """Return how much longer than the fastest message so far this message took to arrive.

        This needs no synchronized clocks, and includes time spent in a paused node's socket.
        """
        return self._gateway_clock.add_reading(sent_ms)
