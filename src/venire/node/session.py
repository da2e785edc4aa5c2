"""A node's connection to one gateway."""

from collections import Counter
from typing import Protocol

import msgspec

from venire.clock import RemoteClock
from venire.node.limits import UsageMeter
from venire.protocol.messages import MAX_TASK_SIZE_BYTES, CachedTask, Claim, GatewayMessage, Task
from venire.transport.blob_stream import StripeStream
from venire.transport.compression import compress_claim
from venire.transport.dialing import read_round_trip_ms
from venire.transport.messaging import MessageConnection
from venire.transport.revocation import RevocationSet


class SessionHandler(Protocol):
    meter: UsageMeter
    revocations: RevocationSet

    def handle_message(self, session: "Session", message: GatewayMessage) -> None: ...

    def handle_close(self, session: "Session") -> None: ...


class Session(MessageConnection[GatewayMessage]):
    decoder = msgspec.msgpack.Decoder(GatewayMessage)

    def __init__(self, gateway_name: str, handler: SessionHandler) -> None:
        super().__init__(
            max_frame_size_bytes=MAX_TASK_SIZE_BYTES,
            max_buffer_size_bytes=4 * MAX_TASK_SIZE_BYTES,
        )
        self.gateway_name = gateway_name
        # Models that this gateway failed to deliver. Its next Directory clears them.
        self.unavailable_model_ids: set[bytes] = set()
        self.cache_urls: tuple[str, ...] = ()
        self.streams: dict[str, StripeStream] = {}  # By cache URL.
        self.late_counts: Counter[str] = Counter()  # Of consecutive stripes, by cache URL.
        self.fetching_task_ids: set[int] = set()  # Without those that were cancelled.
        self.round_trip_ms = 0.0
        self._handler = handler
        self._gateway_clock = RemoteClock()

    def handle_open(self) -> None:
        self._handler.revocations.admit_connection(self)
        self.round_trip_ms = read_round_trip_ms(self.transport)

    def send_message(self, message: object) -> bool:
        if isinstance(message, Claim):
            message = compress_claim(message)
        return super().send_message(message)

    def send_frame(self, frame: bytes) -> bool:
        self._handler.meter.charge_sent_bytes(len(frame))
        return super().send_frame(frame)

    def data_received(self, data: bytes) -> None:
        self._handler.meter.charge_received_bytes(len(data))
        super().data_received(data)

    def handle_message(self, message: GatewayMessage) -> None:
        self._handler.handle_message(self, message)

    def handle_close(self) -> None:
        for stream in self.streams.values():
            stream.abort()
        self._handler.handle_close(self)

    def record_send_time(self, sent_ms: float) -> None:
        """Update the estimate of the gateway's clock with a message that has just arrived."""
        self._gateway_clock.add_reading(sent_ms)

    def compute_remaining_ms(self, task: Task | CachedTask) -> float:
        """Return what is left of the task's time to live.

        The age counts from when the fastest message so far would have arrived. This needs no
        synchronized clocks, and includes time spent in a paused node's socket.
        """
        return task.sent_ms + task.ttl_ms - self._gateway_clock.estimate_time_ms()
