"""The main process's end of the socket to a frontend."""

import math
from typing import Final

import msgspec

from venire.feed import calls as messages
from venire.feed.proofs import RepeatedProofs
from venire.gateway.children import ChildConnection
from venire.transport.batching import BatchSender

_CALL_DECODER: Final[msgspec.msgpack.Decoder[messages.Call]] = msgspec.msgpack.Decoder(
    messages.Call
)


class _CallHead(msgspec.Struct, array_like=True):
    """The first two elements of any call."""

    tag: str
    first_field: "int | _CallHead"  # A `Submit` starts with its `Read`.

    def get_call_id(self) -> int:
        field = self.first_field
        return field if isinstance(field, int) else field.get_call_id()


class FrontendConnection(ChildConnection[list[msgspec.Raw] | None]):
    # Encoding checks no constraint, so each call is decoded alone, and can fail alone.
    decoder = msgspec.msgpack.Decoder(list[msgspec.Raw] | None)

    def __init__(self, handler: messages.CallHandler) -> None:
        super().__init__("frontend")
        self._handler = handler
        self._sender = BatchSender(self)
        self._proofs = RepeatedProofs()
        self._settings: messages.Settings | None = None
        self._lease_end_ms = -math.inf
        self._unacknowledged_count = 0

    def handle_message(self, message: list[msgspec.Raw] | None) -> None:
        self._unacknowledged_count -= message is None
        for data in message or ():
            try:
                self._handler.handle_call(self, _CALL_DECODER.decode(data))
            except Exception as error:  # A defect must not let one call end every gateway.
                call_id = msgspec.msgpack.decode(data, type=_CallHead).get_call_id()
                self.send_result(messages.Failure.from_error(call_id, error))

    def update_settings(
        self, settings: messages.Settings, *, lease_end_ms: float, log_time_offset_ms: float
    ) -> bool:
        """Return whether the frontend has acknowledged `settings`."""
        is_changed = settings != self._settings
        if is_changed or lease_end_ms != self._lease_end_ms:
            message = messages.ExtendLease(
                lease_end_ms, log_time_offset_ms, settings if is_changed else None
            )
            if not self.send_message(message):
                return False
            self._settings, self._lease_end_ms = settings, lease_end_ms
            self._unacknowledged_count += is_changed
        return not self._unacknowledged_count

    def send_result(self, result: messages.Result) -> None:
        if isinstance(result, messages.Answer):
            result = self._proofs.omit_parts(result)
        # A result that the sender refuses is dropped, and its call times out.
        if not self._sender.add_item(result, messages.Results):
            self._proofs.reset()
