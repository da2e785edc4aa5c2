"""The storage behind a member's server."""

import asyncio
from abc import ABC, abstractmethod
from collections.abc import AsyncGenerator
from typing import Final, NamedTuple

from venire.log.buffer import RecordBuffer, iterate_batches
from venire.log.interface import LogRecord
from venire.log.messages import WriteId

MAX_LISTED_WRITER_COUNT: Final = 10_000


class Write(NamedTuple):
    write_id: WriteId | None
    records: list[bytes]


class Backend(ABC):
    """Every operation retries until it succeeds or is cancelled."""

    can_merge_writes = False

    @abstractmethod
    async def write_records(self, write_id: WriteId | None, records: list[bytes]) -> int:
        """Return a position at or after `records`, once they are durable.

        Without `write_id` they may be added repeatedly.
        """

    async def write_together(self, writes: list[Write]) -> int | None:
        """Make `writes` of distinct writers as one. After None, each must be repeated by itself."""
        return None

    @abstractmethod
    async def read_end_position(self) -> int: ...

    @abstractmethod
    async def trim_records(self, through_position: int) -> None:
        """`through_position` must be between 1 and the end position."""

    @abstractmethod
    async def read_writer_counters(self) -> dict[bytes, int]:
        """Return up to MAX_LISTED_WRITER_COUNT counters, by writer ID."""

    @abstractmethod
    async def delete_writers(self, writer_ids: list[bytes]) -> None:
        """The deletion may take effect with later writes."""

    @abstractmethod
    async def erase_trimmed_records(self) -> None:
        """Return once no file of this member holds a record that was trimmed before the call."""

    @abstractmethod
    async def fill_buffer(self, buffer: RecordBuffer) -> None:
        """Add every record after `buffer.end_position`, or raise LogTrimmedError."""

    @abstractmethod
    def describe_failure(self) -> str:
        """Return the most likely cause of a timeout."""

    def is_responsive(self) -> bool:
        """Return False while clients should prefer another member."""
        return True

    def subscribe(self, after_position: int) -> AsyncGenerator[list[LogRecord], None]:
        return iterate_batches(
            after_position, lambda buffer: asyncio.create_task(self.fill_buffer(buffer))
        )
