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
    first_field: "int | list[_CallHead]"  # A `Submit` starts with its reads.

    def list_call_ids(self) -> list[int]:
        if isinstance(self.first_field, int):
            return [self.first_field]
        return [call_id for read in self.first_field for call_id in read.list_call_ids()]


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
                failure = messages.Failure.from_error(0, error)
                for call_id in msgspec.msgpack.decode(data, type=_CallHead).list_call_ids():
                    self.send_result(msgspec.structs.replace(failure, call_id=call_id))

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
