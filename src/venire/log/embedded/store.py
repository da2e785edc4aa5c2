"""Durable storage of the embedded log."""

import contextlib
import logging
import sqlite3
import zlib
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Final

from msgspec.structs import astuple

from venire.log.backend import Write
from venire.log.buffer import RECORD_OVERHEAD_BYTES
from venire.log.interface import LogError, LogRecord, LogTrimmedError
from venire.log.messages import BATCH_SIZE_BYTES, WriteId

logger = logging.getLogger(__name__)


FORMAT_VERSION: Final = 2

_VERSION_1_SCHEMA: Final = """
BEGIN;
CREATE TABLE records (position INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE writers (id BLOB PRIMARY KEY, sequence_number INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE trimmed (position INTEGER NOT NULL);
INSERT INTO trimmed VALUES (0);
PRAGMA user_version = 1;
COMMIT;
"""
# The records of version 1 keep a checksum of NULL, and are not checked.
_VERSION_2_MIGRATION: Final = """
BEGIN;
ALTER TABLE records ADD COLUMN checksum INTEGER;
PRAGMA user_version = 2;
COMMIT;
"""
_SETTINGS: Final = """
PRAGMA page_size = 16384;
PRAGMA locking_mode = EXCLUSIVE;
PRAGMA journal_mode = WAL;
PRAGMA synchronous = FULL;
PRAGMA fullfsync = ON;
PRAGMA secure_delete = OFF;
PRAGMA wal_autocheckpoint = 256;
"""
_ADVANCE_WRITER: Final = """
INSERT INTO writers VALUES (?, ?) ON CONFLICT (id) DO UPDATE
SET sequence_number = excluded.sequence_number WHERE sequence_number < excluded.sequence_number
"""


class LogStoreError(LogError):
    """The database cannot be opened or written."""


def _compute_checksum(position: int, data: bytes) -> int:
    return zlib.crc32(data, zlib.crc32(position.to_bytes(8)))


class LogStore:
    def __init__(self, path: Path, *, quota_size_bytes: int) -> None:
        self._quota_size_bytes = quota_size_bytes
        try:
            path.touch(mode=0o600)
            self._database = sqlite3.connect(path)
            self._database.executescript(_SETTINGS)
            version = self._query_integer("PRAGMA user_version")
            if not 0 <= version <= FORMAT_VERSION:
                raise LogStoreError(f"{path} has format {version=}, expected 1 to {FORMAT_VERSION}")
            for script in (_VERSION_1_SCHEMA, _VERSION_2_MIGRATION)[version:]:
                self._database.executescript(script)
            self._page_size_bytes = self._query_integer("PRAGMA page_size")
            self.trimmed_position = self._query_integer("SELECT position FROM trimmed")
            last_position = self._query_integer("SELECT coalesce(max(position), 0) FROM records")
        except sqlite3.Error as error:
            raise LogStoreError(f"cannot open {path}: {error}") from error
        self.end_position = max(last_position, self.trimmed_position)

    def append_records(self, writes: Iterable[Write]) -> None:
        """Commit `writes` with one fsync, skipping those that were already applied."""
        position = self.end_position
        with self._open_transaction():
            page_count = self._query_integer("PRAGMA page_count")
            page_count -= self._query_integer("PRAGMA freelist_count")
            if page_count * self._page_size_bytes > self._quota_size_bytes:
                raise LogStoreError(
                    f"database space exceeded: quota_size_bytes={self._quota_size_bytes}"
                )
            for write_id, records in writes:
                if write_id is None or self._advance_writer(write_id):
                    rows = [
                        (index, data, _compute_checksum(index, data))
                        for index, data in enumerate(records, start=position + 1)
                    ]
                    self._database.executemany("INSERT INTO records VALUES (?, ?, ?)", rows)
                    position += len(records)
        self.end_position = position

    def read_batch(self, after_position: int) -> list[LogRecord]:
        """A damaged record counts as trimmed, so that a replica fetches it from its peers."""
        query = "SELECT position, data, checksum FROM records WHERE position > ? ORDER BY position"
        records: list[LogRecord] = []
        size_bytes = 0
        with contextlib.closing(self._database.execute(query, (after_position,))) as rows:
            for position, data, checksum in rows:
                if checksum is not None and checksum != _compute_checksum(position, data):
                    if records:
                        break
                    position = after_position + 1
                    logger.error("a record fails its checksum", extra={"position": position})
                    raise LogTrimmedError(after_position=after_position, trimmed_position=position)
                records.append(LogRecord(position, data, is_deferred=False))
                size_bytes += len(data) + RECORD_OVERHEAD_BYTES
                if size_bytes >= BATCH_SIZE_BYTES:
                    break
        return records

    def trim_records(self, through_position: int) -> None:
        position = min(through_position, self.end_position)
        if position > self.trimmed_position:
            with self._open_transaction():
                self._database.execute("DELETE FROM records WHERE position <= ?", (position,))
                self._database.execute("UPDATE trimmed SET position = ?", (position,))
            self.trimmed_position = position

    def read_writer_counters(self, max_count: int) -> dict[bytes, int]:
        query = "SELECT id, sequence_number FROM writers LIMIT ?"
        return dict(self._database.execute(query, (max_count,)))

    def delete_writers(self, writer_ids: list[bytes]) -> None:
        with self._open_transaction():
            self._database.executemany("DELETE FROM writers WHERE id = ?", zip(writer_ids))

    def erase_trimmed_records(self) -> None:
        """Rewrite the database without its free space, and empty the write-ahead log."""
        with self._open_transaction():
            self._database.executescript("VACUUM; PRAGMA wal_checkpoint(TRUNCATE);")

    def close(self) -> None:
        self._database.close()

    @contextlib.contextmanager
    def _open_transaction(self) -> Iterator[None]:
        try:
            with self._database:
                yield
        except sqlite3.Error as error:
            raise LogStoreError(f"cannot write to the log database: {error}") from error

    def _advance_writer(self, write_id: WriteId) -> bool:
        return self._database.execute(_ADVANCE_WRITER, astuple(write_id)).rowcount > 0

    def _query_integer(self, query: str) -> int:
        return int(self._database.execute(query).fetchone()[0])
