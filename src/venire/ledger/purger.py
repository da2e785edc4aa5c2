"""Moves payloads into their files, and removes the deleted ones, beside a running event loop.

A thread reads and changes the files. The loop does every write, so each is ordered with the rounds.
"""

import asyncio
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Final, NamedTuple, TypeVar

from venire.ledger.payload_table import FileChange, Move, PayloadTable, Rows
from venire.ledger.store import PAYLOAD_PREFIX
from venire.ledger.store_errors import ErrorTranslator, IncompletePurgeError
from venire.runtime import split_chunks

Result = TypeVar("Result")

# Comparing and deleting this many rows takes about a millisecond.
_ROWS_PER_WRITE: Final = 128
# A moved row occupies the disk, and a scan passes its tombstone, until a compaction.
_MAX_UNCOMPACTED_ROW_COUNT: Final = 32_768
_MAX_UNCOMPACTED_SIZE_BYTES: Final = 256 * 1024 * 1024


class RowOperations(NamedTuple):
    """Operations on RocksDB's rows, which ignore the payload files."""

    scan: Callable[[bytes, bytes], Rows]
    write: Callable[[Mapping[bytes, bytes | None]], None]
    sync: Callable[[], None]
    # Removes the deleted rows from the files. Its argument is the first key that has not moved.
    compact: Callable[[bytes], None]


class Purger:
    def __init__(self, table: PayloadTable, rows: RowOperations, errors: ErrorTranslator) -> None:
        self._table, self._rows, self._errors = table, rows, errors
        self._executor = ThreadPoolExecutor(1)
        self._lock, self._move_lock = asyncio.Lock(), asyncio.Lock()
        self._moved_key = PAYLOAD_PREFIX
        self._uncompacted_row_count = self._uncompacted_size_bytes = 0

    async def move_payloads(self) -> bool:
        async with self._lock:
            return await self._update_files()

    async def purge_payloads(self) -> None:
        async with self._lock:
            await self._update_files()
            await self._compact_rows()

    async def wait_for_move(self) -> None:
        """No move runs from the return until the caller next suspends."""
        async with self._move_lock:
            pass

    def is_moving(self) -> bool:
        return self._move_lock.locked()

    def close(self) -> None:
        self._executor.shutdown()

    async def _update_files(self) -> bool:
        """Apply every deleted range and every row that hides a payload, and then some new rows."""
        table = self._table
        for key_range in table.deleted_ranges:
            key = key_range[0]
            while move := await self._run_move(partial(table.plan_range_deletion, key_range, key)):
                key = move.next_key
            self._rows.write(table.set_deleted_ranges(table.deleted_ranges[1:]))
        key = PAYLOAD_PREFIX
        while move := await self._run_move(partial(table.plan_row_move, key)):
            await self._delete_moved_rows(move)
            key = move.next_key
            if move.is_beyond_files:
                return move.is_full()
        return False

    async def _run_move(self, plan_changes: Callable[[], list[FileChange]]) -> Move | None:
        def change_files() -> Move | None:
            if not (changes := plan_changes()):
                return None
            self._rows.sync()
            return self._table.change_files(changes)

        def delete_unused_files() -> None:
            self._rows.sync()
            self._table.delete_unused_files()

        async with self._move_lock:
            try:
                if move := await self._run_in_thread(change_files):
                    self._rows.write(move.index_changes)
                    self._table.finish_move(move)
            except IncompletePurgeError:
                await self._run_in_thread(delete_unused_files)
                raise
            if self._table.unused_names:
                await self._run_in_thread(delete_unused_files)
        return move

    async def _delete_moved_rows(self, move: Move) -> None:
        """A row stays if it has changed meanwhile, or if a deleted range would hide its copy."""
        for chunk in split_chunks(move.moved_rows, _ROWS_PER_WRITE):
            rows = dict(self._rows.scan(chunk[0][0], chunk[-1][0] + b"\x00"))
            self._rows.write(
                {
                    key: None
                    for key, row in chunk
                    if rows.get(key) == row and not self._table.is_range_deleted(key)
                }
            )
            await asyncio.sleep(0)
        self._moved_key = max(self._moved_key, move.next_key)
        self._uncompacted_row_count += len(move.moved_rows)
        self._uncompacted_size_bytes += sum(len(row) for _, row in move.moved_rows)
        if (
            self._uncompacted_row_count >= _MAX_UNCOMPACTED_ROW_COUNT
            or self._uncompacted_size_bytes >= _MAX_UNCOMPACTED_SIZE_BYTES
        ):
            await self._compact_rows()

    async def _compact_rows(self) -> None:
        await self._run_in_thread(partial(self._rows.compact, self._moved_key))
        self._uncompacted_row_count = self._uncompacted_size_bytes = 0

    async def _run_in_thread(self, function: Callable[[], Result]) -> Result:
        with self._errors:
            try:
                return await asyncio.get_running_loop().run_in_executor(self._executor, function)
            except OSError as error:
                raise IncompletePurgeError(error) from error
