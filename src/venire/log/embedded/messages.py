"""The wire format of the embedded log: one MessagePack message per frame."""

from typing import Annotated, Final, TypeAlias

import msgspec

from venire.log.client import WRITER_ID_SIZE_BYTES
from venire.log.interface import MAX_RECORD_SIZE_BYTES, LogRecord
from venire.transport.messaging import Incoming, MessageConnection

# A batch ends with the record that takes it to this size.
BATCH_SIZE_BYTES: Final = 1 << 20
MAX_FRAME_SIZE_BYTES: Final = BATCH_SIZE_BYTES + MAX_RECORD_SIZE_BYTES + 1024
MAX_WRITE_BUFFER_SIZE_BYTES: Final = 4 << 20

# SQLite integers are signed and 64 bits wide.
_Counter = Annotated[int, msgspec.Meta(ge=0, le=1 << 62)]


class Message(msgspec.Struct, frozen=True, array_like=True, tag=True):
    pass


class Append(Message, frozen=True):
    call_id: int
    writer_id: Annotated[bytes, msgspec.Meta(max_length=WRITER_ID_SIZE_BYTES)]
    sequence_number: _Counter
    data: Annotated[bytes, msgspec.Meta(max_length=MAX_RECORD_SIZE_BYTES)]


class GetEndPosition(Message, frozen=True):
    call_id: int


class Trim(Message, frozen=True):
    call_id: int
    through_position: _Counter


class Subscribe(Message, frozen=True):
    after_position: _Counter


class Reply(Message, frozen=True):
    call_id: int
    end_position: int
    error: str | None = None


class Records(Message, frozen=True):
    records: list[LogRecord]


class Trimmed(Message, frozen=True):
    trimmed_position: int


Request: TypeAlias = Append | GetEndPosition | Trim


class LogConnection(MessageConnection[Incoming]):
    def __init__(self) -> None:
        super().__init__(
            max_frame_size_bytes=MAX_FRAME_SIZE_BYTES,
            max_buffer_size_bytes=MAX_WRITE_BUFFER_SIZE_BYTES,
        )
