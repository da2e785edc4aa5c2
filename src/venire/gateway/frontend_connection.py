"""The main process's end of the socket to a frontend."""

import math

import msgspec

from venire.gateway import messages
from venire.gateway.children import ChildConnection
from venire.transport.batching import BatchSender


class FrontendConnection(ChildConnection[list[messages.Call] | None]):
    decoder = msgspec.msgpack.Decoder(list[messages.Call] | None)

    def __init__(self, handler: messages.CallHandler) -> None:
        super().__init__("frontend")
        self._handler = handler
        self._sender = BatchSender(self)
        self._settings: messages.Settings | None = None
        self._lease_end_ms = -math.inf
        self._unacknowledged_count = 0

    def handle_message(self, message: list[messages.Call] | None) -> None:
        self._unacknowledged_count -= message is None
        for call in message or ():
            self._handler.handle_call(self, call)

    def update_settings(self, settings: messages.Settings, *, lease_end_ms: float) -> bool:
        """Return whether the frontend has acknowledged `settings`."""
        is_changed = settings != self._settings
        if is_changed or lease_end_ms != self._lease_end_ms:
            message = messages.ExtendLease(lease_end_ms, settings if is_changed else None)
            if not self.send_message(message):
                return False
            self._settings, self._lease_end_ms = settings, lease_end_ms
            self._unacknowledged_count += is_changed
        return not self._unacknowledged_count

    def send_result(self, result: messages.Result) -> None:
        # A result that the sender refuses is dropped, and its call times out.
        self._sender.add_item(result, messages.Results)
