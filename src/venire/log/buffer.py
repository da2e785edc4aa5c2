"""The queue between a subscription's connection and its consumer."""

import asyncio
from collections.abc import AsyncGenerator, Callable
from typing import Final

from venire.log.interface import LogError, LogRecord

# A back end stops reading from the network while this much is waiting for the consumer.
MAX_BUFFER_SIZE_BYTES: Final = 4 << 20
# Counted for each record, so that empty records also fill a buffer.
RECORD_OVERHEAD_BYTES: Final = 128


class LogContinuityError(LogError):
    """A member skipped, repeated or reordered a record. The back end subscribes again."""


class RecordBuffer:
    """Checks continuity and merges the records that arrive while the consumer is busy."""

    def __init__(self, after_position: int) -> None:
        self.end_position = after_position
        # The consumer has processed the records up to here, because it asked for more.
        self.consumed_position = self._taken_position = after_position
        self._records: list[LogRecord] = []
        self._size_bytes = 0
        self._error: BaseException | None = None
        self._readable_event = asyncio.Event()
        self._writable_event = asyncio.Event()
        self._writable_event.set()

    @property
    def is_full(self) -> bool:
        return self._size_bytes >= MAX_BUFFER_SIZE_BYTES

    def add_record(self, record: LogRecord, *, previous_position: int) -> None:
        if previous_position != self.end_position:
            raise LogContinuityError(f"got {previous_position=}, expected {self.end_position}")
        self.end_position = record.position
        self._records.append(record)
        self._size_bytes += len(record.data) + RECORD_OVERHEAD_BYTES
        self._readable_event.set()
        if self.is_full:
            self._writable_event.clear()

    def set_error(self, error: BaseException) -> None:
        """Make `take_records` raise `error` once the buffered records have been taken."""
        self._error = error
        self._readable_event.set()

    async def wait_for_space(self) -> None:
        await self._writable_event.wait()

    async def take_records(self) -> list[LogRecord]:
        self.consumed_position = self._taken_position
        while not self._records:
            if self._error is not None:
                raise self._error
            self._readable_event.clear()
            await self._readable_event.wait()
        records, self._records = self._records, []
        self._taken_position = self.end_position
        self._size_bytes = 0
        self._writable_event.set()
        return records


async def iterate_batches(
    after_position: int, start_filling: Callable[[RecordBuffer], asyncio.Task[None]]
) -> AsyncGenerator[list[LogRecord], None]:
    """Yield the records that the task of `start_filling` adds, and then raise its exception."""
    if after_position < 0:
        raise ValueError(f"{after_position=} must not be negative")
    buffer = RecordBuffer(after_position)

    def forward_error(task: asyncio.Task[None]) -> None:
        error = None if task.cancelled() else task.exception()
        buffer.set_error(error or LogError("the log client was closed"))

    task = start_filling(buffer)
    task.add_done_callback(forward_error)
    try:
        while True:
            yield await buffer.take_records()
    finally:
        task.cancel()
