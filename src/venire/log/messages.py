"""The wire format between the log's clients and members: one MessagePack message per frame."""

from typing import Annotated, Final, TypeAlias

import msgspec

from venire.log.interface import MAX_RECORD_SIZE_BYTES, LogRecord
from venire.transport.messaging import Incoming, MessageConnection, PeerError
from venire.transport.revocation import RevocationSet

# A batch ends with the record that takes it to this size.
BATCH_SIZE_BYTES: Final = 1 << 20
MAX_FRAME_SIZE_BYTES: Final = BATCH_SIZE_BYTES + MAX_RECORD_SIZE_BYTES + 1024
MAX_WRITE_BUFFER_SIZE_BYTES: Final = 4 << 20
MAX_WRITE_RECORD_COUNT: Final = 100
# The sum of `estimate_record_cost` up to which a client adds records to a write.
MAX_WRITE_COST_MS: Final = 64
WRITER_ID_SIZE_BYTES: Final = 16
# A client never uses an ID again after this idle time, so members may delete its counter.
MAX_WRITER_IDLE_TIME_S: Final = 600.0
HEARTBEAT_INTERVAL_S: Final = 0.05

# SQLite integers are signed and 64 bits wide.
_Counter = Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]


class OlderPeerError(PeerError):
    """A message lacks a field that every supported release sends."""

    def __init__(self, name: str) -> None:
        super().__init__(f"{name} runs a release older than 0.4.0; upgrade it to 0.4.0 first")


class WriteId(msgspec.Struct, frozen=True, array_like=True):
    """The log stores a counter for each writer, and applies each sequence number once.

    A repeated attempt is therefore a no-op at any member, for as long as the counter is kept.
    """

    writer_id: Annotated[bytes, msgspec.Meta(max_length=WRITER_ID_SIZE_BYTES)]
    sequence_number: _Counter


class TransferState(msgspec.Struct, frozen=True, array_like=True):
    """A write's deadline moves by the increase of `duration_ms`."""

    # For how long in total the member has been receiving parts of this connection's frames.
    duration_ms: _Counter
    unused: _Counter  # A client of 0.4.0 requires a second field.


class Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Append(Message, frozen=True):
    call_id: int
    write_id: WriteId
    records: Annotated[list[bytes], msgspec.Meta(min_length=1, max_length=MAX_WRITE_RECORD_COUNT)]
    # The member drops the write once its `Heartbeat.monotonic_ms` has passed this. It rejects -1.
    expiry_ms: _Counter = -1
    # That of the latest heartbeat, if `expiry_ms` may move.
    transfer: TransferState | None = None
    # How far earlier transfers of the write have moved it.
    extension_ms: _Counter = 0

    def __post_init__(self) -> None:
        if sum(map(len, self.records)) > MAX_RECORD_SIZE_BYTES:
            raise ValueError(f"records exceed {MAX_RECORD_SIZE_BYTES=} together")


class GetEndPosition(Message, frozen=True):
    call_id: int


class Trim(Message, frozen=True):
    """A signer's vote to trim. From a gateway it has no effect."""

    call_id: int
    through_position: _Counter


class Subscribe(Message, frozen=True):
    """Turns a connection into a subscription, which receives only `Records` and `Trimmed`."""

    after_position: _Counter


class Progress(Message, frozen=True):
    """A signer has processed the records up to `position`."""

    position: _Counter


class Revocations(Message, frozen=True):
    """A client's revocation set, which the member answers with its own."""

    pem: str


class Reply(Message, frozen=True):
    call_id: int
    end_position: int = 0  # Set in reply to `GetEndPosition`.


class Heartbeat(Message, frozen=True):
    # The last position that this member has delivered to its subscribers.
    delivered_position: int
    revocations_digest: bytes
    # The most likely cause if a call to this member times out.
    failure: str
    # Whether the client should answer with its `Progress`, if that has changed.
    requests_progress: bool = False
    # The member's clock. A client rejects -1.
    monotonic_ms: int = -1
    transfer: TransferState = TransferState(0, 0)
    # Whether the next heartbeat follows after twice HEARTBEAT_INTERVAL_S.
    is_idle: bool = False
    rules_version: int = 3  # The latest that the member supports. Release 0.4.0 omits it.


class Records(Message, frozen=True):
    """No record lies between `previous_position` and the first of `records`."""

    previous_position: int
    records: list[LogRecord]


class Trimmed(Message, frozen=True):
    trimmed_position: int


Request: TypeAlias = Append | GetEndPosition | Trim
ClientMessage: TypeAlias = Request | Subscribe | Progress | Revocations
MemberMessage: TypeAlias = Reply | Heartbeat | Revocations | Records | Trimmed


class LogConnection(MessageConnection[Incoming]):
    def __init__(self, revocations: RevocationSet) -> None:
        super().__init__(
            max_frame_size_bytes=MAX_FRAME_SIZE_BYTES,
            max_buffer_size_bytes=MAX_WRITE_BUFFER_SIZE_BYTES,
        )
        self._revocations = revocations

    def handle_open(self) -> None:
        self._revocations.admit_connection(self)
