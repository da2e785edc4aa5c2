"""The key set's RocksDB. It has no write-ahead log, because it is derived from stored entries."""

import shutil
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from itertools import islice
from pathlib import Path
from typing import Final, cast

from rocksdict import (
    AccessType,
    BlockBasedOptions,
    Cache,
    DBCompressionType,
    IngestExternalFileOptions,
    Options,
    Rdict,
    ReadOptions,
    SstFileWriter,
    WriteBatch,
    WriteOptions,
)

from venire.ledger.rocks import find_unverified_tables
from venire.ledger.store_errors import CORRUPTION_MARKER_NAME, CorruptStoreError, ErrorTranslator

_MEBIBYTE: Final = 1024 * 1024
DATABASE_DIRECTORY_NAME: Final = "tables"
_STAGING_DIRECTORY_NAME: Final = "staging"


def _build_options() -> Options:
    # Filters and indexes stay in memory, at 1.5 bytes per key. In the cache, a lookup would cost
    # five times as much once they exceed it (journal/key-set.md).
    table_options = BlockBasedOptions()
    table_options.set_block_cache(Cache(8 * _MEBIBYTE))
    table_options.set_bloom_filter(10, False)
    table_options.set_block_size(16 * 1024)
    table_options.set_block_restart_interval(64)
    options = Options(raw_mode=True)
    options.set_block_based_table_factory(table_options)
    options.set_compression_type(DBCompressionType.zstd())
    options.set_write_buffer_size(32 * _MEBIBYTE)
    options.set_max_write_buffer_number(4)
    options.set_memtable_whole_key_filtering(True)
    options.set_memtable_prefix_bloom_ratio(0.05)
    options.set_max_background_jobs(2)
    options.set_bytes_per_sync(_MEBIBYTE)
    options.set_keep_log_file_num(2)
    options.set_max_log_file_size(4 * _MEBIBYTE)
    return options


def write_table_file(directory: Path, keys: Sequence[bytes], values: Sequence[bytes]) -> Path:
    """Prepare sorted rows for `ingest_files` of the database in `directory`, in any process."""
    with tempfile.NamedTemporaryFile(dir=directory / _STAGING_DIRECTORY_NAME, delete=False) as file:
        writer = SstFileWriter(_build_options())
    writer.open(file.name)
    for key, value in zip(keys, values, strict=True):
        writer[key] = value
    writer.finish()
    return Path(file.name)


class KeyDatabaseCopy:
    """The directory DATABASE_DIRECTORY_NAME of a backup, opened read-only."""

    def __init__(self, directory: Path) -> None:
        self._errors, options = ErrorTranslator(directory, is_read_only=True), _build_options()
        with self._errors:
            access = AccessType.read_only(False)
            self._database = Rdict(str(directory), options, {"default": options}, access)
            self._files = {Path(file["name"]).name: file for file in self._database.live_files()}
        self._directory = directory

    def get_value(self, key: bytes) -> bytes | None:
        with self._errors:
            return cast("bytes | None", self._database.get(key))

    def list_file_sizes(self) -> dict[str, int]:
        return {name: file["size"] for name, file in self._files.items()}

    def verify_files(self, names: Sequence[str]) -> Iterator[str]:
        """Yield each of these table files once all its blocks have been read."""
        for name in names:
            with self._errors:
                if find_unverified_tables([self._directory / name]):
                    iterator, last_key = self._database.iter(), self._files[name]["end_key"]
                    iterator.seek(self._files[name]["start_key"])
                    while iterator.valid() and iterator.key() <= last_key:
                        iterator.next()
                    iterator.status()
            yield name

    def close(self) -> None:
        del self._database


class KeyDatabase:
    """A crash keeps the writes up to some point, and at least those before a finished flush."""

    def __init__(self, directory: Path) -> None:
        """The caller holds the lock of `directory`."""
        self._directory = directory
        self._errors = ErrorTranslator(directory, is_read_only=False)
        self._executor = ThreadPoolExecutor(1)
        self._write_options, self._scan_options = WriteOptions(), ReadOptions()
        self._write_options.disable_wal = True  # type: ignore[assignment, method-assign]
        self._scan_options.fill_cache(False)  # type: ignore[call-arg]

    def open(self) -> None:
        if (marker_path := self._directory / CORRUPTION_MARKER_NAME).exists():
            raise CorruptStoreError(marker_path.read_text(errors="replace"))
        shutil.rmtree(self._directory / _STAGING_DIRECTORY_NAME, ignore_errors=True)
        (self._directory / _STAGING_DIRECTORY_NAME).mkdir()
        path, options = str(self._directory / DATABASE_DIRECTORY_NAME), _build_options()
        with self._errors:
            # Unless the column family is named, rocksdict reopens it without its filter.
            self._database = Rdict(path, options, {"default": options})

    def close(self) -> None:
        """RocksDB flushes the memtable once the last reference to the database is gone."""
        self._executor.submit(int).result()
        vars(self).pop("_database", None)

    def clear(self) -> None:
        """Open an empty database. After an interruption, the rest still opens as corrupt."""
        (marker_path := self._directory / CORRUPTION_MARKER_NAME).touch()
        self.close()
        shutil.rmtree(self._directory / DATABASE_DIRECTORY_NAME, ignore_errors=True)
        marker_path.unlink()
        self.open()

    def get_values(self, keys: Sequence[bytes]) -> list[bytes | None]:
        with self._errors:
            return cast("list[bytes | None]", self._database.get(list(keys)))

    def put_rows(self, groups: Iterable[tuple[Sequence[bytes], bytes]]) -> None:
        """Write each group's keys with its one value."""
        batch = WriteBatch(raw_mode=True)
        for keys, value in groups:
            for key in keys:
                batch.put(key, value)
        with self._errors:
            self._database.write(batch, self._write_options)

    def read_rows(self, start: bytes, *, max_count: int) -> list[tuple[bytes, bytes]]:
        """Return the first rows from `start` on, of which there are fewer only at the end."""
        with self._errors:
            items = self._database.items(from_key=start, read_opt=self._scan_options)
            rows = cast("list[tuple[bytes, bytes]]", list(islice(items, max_count)))
            if len(rows) < max_count:
                # `items` ends silently at an error. This iterator repeats the failed step.
                iterator = self._database.iter(self._scan_options)
                iterator.seek(rows[-1][0] + b"\0" if rows else start)
                iterator.status()
        return rows

    def ingest_files(self, paths: Sequence[Path]) -> None:
        options = IngestExternalFileOptions()
        options.set_move_files(True)
        with self._errors:
            self._database.ingest_external_file(list(map(str, paths)), options)
        for path in (self._directory / _STAGING_DIRECTORY_NAME).iterdir():
            path.unlink()  # Two peers have sent the same shards.

    def start_flush(self) -> Future[None]:
        """Make the earlier writes durable. That releases the GIL, so lookups continue."""
        return self._executor.submit(self._flush_memtable)

    def _flush_memtable(self) -> None:
        with self._errors:
            self._database.flush()
