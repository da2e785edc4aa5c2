"""The embedded back end.

Commits run on the event loop. The writes that arrive during one fsync wait in their sockets and
form the next transaction, which gives group commit without a timer or a thread.
"""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import Final

from venire.log.backend import MAX_LISTED_WRITER_COUNT, Backend, Write
from venire.log.buffer import RecordBuffer
from venire.log.embedded.end_position import EndPositionFile
from venire.log.embedded.store import LogStore, LogStoreError
from venire.log.interface import LogTrimmedError
from venire.log.messages import WriteId

# A larger trim is split into transactions of this size, so that writes run between them.
_TRIM_RECORD_COUNT: Final = 256
_RETRY_DELAY_S: Final = 0.25


class EmbeddedBackend(Backend):
    def __init__(self, store: LogStore, end_position_file: EndPositionFile) -> None:
        self._store = store
        self._end_position_file = end_position_file
        self._pending_writes: dict[object, Write] = {}
        self._commit_event = asyncio.Event()
        self._storage_error: str | None = None

    async def write_records(self, write_id: WriteId | None, records: list[bytes]) -> int:
        self._pending_writes[key := object()] = Write(write_id, records)
        try:
            await asyncio.sleep(0)
            await self._retry_transaction(self._commit_writes)
        finally:
            self._pending_writes.pop(key, None)
        return self._store.end_position

    async def read_end_position(self) -> int:
        return self._store.end_position

    async def trim_records(self, through_position: int) -> None:
        while self._store.trimmed_position < through_position:
            position = min(through_position, self._store.trimmed_position + _TRIM_RECORD_COUNT)
            await self._retry_transaction(partial(self._store.trim_records, position))
            await asyncio.sleep(0)

    async def read_writer_counters(self) -> dict[bytes, int]:
        return self._store.read_writer_counters(MAX_LISTED_WRITER_COUNT)

    async def delete_writers(self, writer_ids: list[bytes]) -> None:
        await self._retry_transaction(partial(self._store.delete_writers, writer_ids))

    async def erase_trimmed_records(self) -> None:
        await self._retry_transaction(self._store.erase_trimmed_records)

    async def fill_buffer(self, buffer: RecordBuffer) -> None:
        while True:
            while buffer.end_position >= self._store.end_position:
                self._commit_event.clear()
                await self._commit_event.wait()
            await buffer.wait_for_space()
            if buffer.end_position < self._store.trimmed_position:
                raise LogTrimmedError(
                    after_position=buffer.end_position,
                    trimmed_position=self._store.trimmed_position,
                )
            for record in self._store.read_batch(buffer.end_position):
                buffer.add_record(record, previous_position=record.position - 1)

    def describe_failure(self) -> str:
        return self._storage_error or "no reply"

    def _commit_writes(self) -> None:
        if self._pending_writes:
            self._store.append_records(self._pending_writes.values())
            self._end_position_file.write_position(self._store.end_position)
            self._pending_writes.clear()
            self._storage_error = None
            self._commit_event.set()

    async def _retry_transaction(self, run_transaction: Callable[[], None]) -> None:
        while True:
            try:
                return run_transaction()
            except LogStoreError as error:
                self._storage_error = str(error)
            await asyncio.sleep(_RETRY_DELAY_S)
