"""A client's connections to a member: one for calls, and one for each subscription."""

import asyncio
from collections.abc import Callable
from typing import Final

import msgspec

from venire.log import messages
from venire.log.buffer import RecordBuffer
from venire.log.interface import LogTrimmedError
from venire.log.messages import LogConnection, MemberMessage
from venire.log.transfer_timeouts import TransferTimeouts
from venire.transport.dialing import read_round_trip_ms
from venire.transport.revocation import RevocationSet
from venire.transport.tls import get_peer_identity

_DECODER: Final = msgspec.msgpack.Decoder(MemberMessage)
_REVOCATION_INTERVAL_S: Final = 1.0
# A member is avoided after this many checks without a heartbeat. After ten times as many the
# connection is aborted, because a new one is faster than TCP's retransmission back-off.
_MAX_SILENT_CHECK_COUNT: Final = 4


class CallConnection(LogConnection[MemberMessage]):
    decoder = _DECODER

    def __init__(
        self,
        revocations: RevocationSet,
        handle_reply: Callable[[messages.Reply], None],
        handle_state_change: Callable[[], None],
        get_consumed_position: Callable[[], int | None],
        timeouts: TransferTimeouts,
    ) -> None:
        super().__init__(revocations)
        self._handle_reply = handle_reply
        self._handle_state_change = handle_state_change
        self._get_consumed_position = get_consumed_position
        self._timeouts = timeouts
        self._reported_position: int | None = None
        self._next_revocation_s = 0.0
        self._silent_check_count = 0
        self.heartbeat = messages.Heartbeat(0, b"", "no reply")
        self.round_trip_ms = 0.0
        self.member_name = ""
        self.has_heartbeat = False
        self._heartbeat_s = 0.0
        # Only a heartbeat tells the member's clock, on which their deadlines are expressed.
        self._deferred_appends: list[tuple[messages.Append, asyncio.Timeout]] = []

    @property
    def is_silent(self) -> bool:
        return self._silent_check_count >= _MAX_SILENT_CHECK_COUNT

    def send_request(self, request: messages.Request, expiry: asyncio.Timeout | None) -> None:
        """An append carries its deadline, because a socket or a paused member can delay it."""
        if not isinstance(request, messages.Append):
            self.send_message(request)
            return
        assert expiry is not None
        if self.has_heartbeat:
            extension_ms = int(1000 * self._timeouts.get_extension_s(expiry))
            remaining_ms = int(1000 * ((expiry.when() or 0) - self._heartbeat_s)) - extension_ms
            append = msgspec.structs.replace(
                request,
                expiry_ms=max(self.heartbeat.monotonic_ms + remaining_ms, 0),
                transfer=self.heartbeat.transfer if expiry in self._timeouts else None,
                extension_ms=extension_ms,
            )
            self.send_message(append)
        elif self.is_open:
            self._deferred_appends.append((request, expiry))

    def get_heartbeat_age_s(self) -> float:
        return self._loop.time() - self._heartbeat_s

    def check_silence(self) -> None:
        self._silent_check_count += self.is_open
        if self._silent_check_count >= 10 * _MAX_SILENT_CHECK_COUNT:
            self.abort()

    def handle_open(self) -> None:
        super().handle_open()
        _, self.member_name = get_peer_identity(self.transport)
        self.round_trip_ms = read_round_trip_ms(self.transport)
        self._handle_state_change()

    def handle_close(self) -> None:
        self._handle_state_change()

    def handle_message(self, message: MemberMessage) -> None:
        match message:
            case messages.Reply():
                self._handle_reply(message)
            case messages.Heartbeat():
                if message.monotonic_ms < 0:
                    raise messages.OlderPeerError(self.member_name)
                previous = self.heartbeat.transfer if self.has_heartbeat else None
                self._timeouts.handle_states(previous, message.transfer)
                self.heartbeat, self._silent_check_count = message, 0
                self.has_heartbeat, self._heartbeat_s = True, self._loop.time()
                while self._deferred_appends:
                    self.send_request(*self._deferred_appends.pop(0))
                if message.requests_progress:
                    self._report_progress()
                is_different = message.revocations_digest != self._revocations.digest
                if is_different and self.last_received_s >= self._next_revocation_s:
                    self._next_revocation_s = self.last_received_s + _REVOCATION_INTERVAL_S
                    self.send_message(messages.Revocations(self._revocations.encode_pem()))
            case messages.Revocations():
                self._revocations.merge_pem(message.pem)

    def _report_progress(self) -> None:
        position = self._get_consumed_position()
        if position is not None and position != self._reported_position:
            self._reported_position = position
            self.send_message(messages.Progress(position))


class SubscriptionConnection(LogConnection[MemberMessage]):
    decoder = _DECODER

    def __init__(self, revocations: RevocationSet, buffer: RecordBuffer) -> None:
        super().__init__(revocations)
        self._buffer = buffer
        self._resume_task: asyncio.Task[None] | None = None

    def handle_open(self) -> None:
        super().handle_open()
        self.send_message(messages.Subscribe(self._buffer.end_position))
        self._pause_if_full()

    def handle_message(self, message: MemberMessage) -> None:
        buffer = self._buffer
        match message:
            case messages.Records(previous_position, records):
                for record in records:
                    # A subscription can start inside a batch.
                    if record.position > buffer.end_position:
                        previous_position = max(previous_position, buffer.end_position)
                        buffer.add_record(record, previous_position=previous_position)
                self._pause_if_full()
            case messages.Trimmed(position):
                buffer.set_error(
                    LogTrimmedError(after_position=buffer.end_position, trimmed_position=position)
                )

    def handle_close(self) -> None:
        if self._resume_task is not None:
            self._resume_task.cancel()

    def _pause_if_full(self) -> None:
        if self._buffer.is_full and self._resume_task is None:
            self.transport.pause_reading()
            self._resume_task = asyncio.create_task(self._resume_reading())

    async def _resume_reading(self) -> None:
        await self._buffer.wait_for_space()
        self._resume_task = None
        self.transport.resume_reading()
