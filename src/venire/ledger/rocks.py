"""The on-disk key-value store."""

import asyncio
import errno
import fcntl
import os
import random
import re
import shutil
import tempfile
from collections import deque
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from itertools import groupby
from operator import itemgetter
from pathlib import Path
from types import TracebackType
from typing import Any, Final, cast

from rocksdict import (
    AccessType,
    BlockBasedIndexType,
    BlockBasedOptions,
    BottommostLevelCompaction,
    Cache,
    Checkpoint,
    CompactOptions,
    DBCompressionType,
    DBRecoveryMode,
    IngestExternalFileOptions,
    Options,
    Rdict,
    ReadOptions,
    SstFileWriter,
    WriteBatch,
)

from venire.errors import VenireError
from venire.files import create_directory, sync_directory
from venire.ledger import continuity
from venire.ledger.store import OUTCOME_PREFIX, PAYLOAD_PREFIX, RowStager

STORE_VERSION: Final = 2
# This file marks a store in which a checksum failed.
CORRUPTION_MARKER_NAME: Final = "CORRUPT"

_STAGING_DIRECTORY_NAME: Final = "staging"
_STORE_FILE_PATTERN: Final = re.compile(
    r"\d{6,}\.(sst|log|dbtmp)|(MANIFEST|OPTIONS)-\d+(\.dbtmp)?|CURRENT|IDENTITY|LOCK"
    rf"|LOG(\.old\.\d+)?|rocksdict-config\.json|{_STAGING_DIRECTORY_NAME}"
)
_VERSION_KEY: Final = b"\x00version"
_MIGRATION_KEY: Final = b"\x00migrating"
_LAST_LEVEL: Final = 6
_MEBIBYTE: Final = 1024 * 1024
# Payloads have their own files so that erasing rewrites nothing else. Outcomes have theirs
# because their random keys would make every compaction rewrite the sequential tables.
_FAMILY_NAMES: Final = {PAYLOAD_PREFIX: "payloads", OUTCOME_PREFIX: "outcomes"}
_DEFAULT_FAMILY_NAME: Final = "default"
# Markers among the payloads would make each purge rewrite their last file. That family needs none:
# automatic flushes are atomic, and manual ones take it between these two.
_MARKED_FAMILY_NAMES: Final = (_DEFAULT_FAMILY_NAME, _FAMILY_NAMES[OUTCOME_PREFIX])
# Reading a row costs as much as reading this many bytes.
_ROW_COST_BYTES: Final = 1024
# A purge merges this many adjacent payload files, or more, if they fit this size together.
_MIN_MERGED_FILE_COUNT: Final = 16
_MAX_MERGED_SIZE_BYTES: Final = 16 * _MEBIBYTE


class StoreError(VenireError):
    """The store cannot be opened or written. The replica stops rather than acknowledge."""


class CorruptStoreError(StoreError):
    """A file of the store is missing, truncated or does not match its checksum."""


class DiskFullError(StoreError):
    """A write found no space. That of a background flush is reported only at the next call."""


class IncompletePurgeError(StoreError):
    """The files may still hold deleted payloads. The store remains usable."""


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Create `directory`, and raise StoreError if another process holds its lock."""
    create_directory(directory, mode=0o700)
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise StoreError(f"another process holds the lock of {directory}") from None
        yield
    finally:
        os.close(descriptor)


def delete_store_files(directory: Path) -> None:
    """Other files in `directory` remain. The caller holds its lock."""
    shutil.rmtree(directory / _STAGING_DIRECTORY_NAME, ignore_errors=True)
    (directory / CORRUPTION_MARKER_NAME).unlink(missing_ok=True)
    with _ErrorTranslator(directory, is_read_only=True):
        Rdict.destroy(str(directory))


def move_corrupt_store_files(directory: Path, destination: Path) -> None:
    """Other files in `directory` remain. After an interruption, the rest still opens as corrupt."""
    with lock_directory(directory):
        (marker_path := directory / CORRUPTION_MARKER_NAME).touch()
        sync_directory(directory)
        for path in sorted(directory.iterdir()):
            if _STORE_FILE_PATTERN.fullmatch(path.name):
                path.rename(destination / path.name)
        sync_directory(destination)
        sync_directory(directory)
        marker_path.unlink()


def _build_options(family_name: str, cache: Cache) -> Options:
    table_options = BlockBasedOptions()
    # With indexes and filters inside the cache, memory does not grow with the store. They are
    # partitioned so that a small cache suffices.
    table_options.set_block_cache(cache)
    table_options.set_index_type(BlockBasedIndexType.two_level_index_search())
    table_options.set_partition_filters(True)
    table_options.set_cache_index_and_filter_blocks(True)
    table_options.set_pin_l0_filter_and_index_blocks_in_cache(True)
    options = Options(raw_mode=True)
    options.set_compression_type(DBCompressionType.none())
    if family_name == _FAMILY_NAMES[OUTCOME_PREFIX]:
        # Every new request looks up a key that is absent.
        table_options.set_bloom_filter(10, False)
        options.set_memtable_whole_key_filtering(True)
        options.set_memtable_prefix_bloom_ratio(0.02)
    elif family_name == _DEFAULT_FAMILY_NAME:
        # A `Settle` repeats the keys of a nearby `Accept`, and a header most of the previous one.
        options.set_compression_type(DBCompressionType.lz4())
        table_options.set_block_size(64 * 1024)
    else:
        # With one level above the last, erasing a payload rewrites about one file.
        options.set_max_bytes_for_level_multiplier(1e6)
        options.set_max_compaction_bytes(48 * _MEBIBYTE)
    options.set_block_based_table_factory(table_options)
    # Replicas write the same data, so with equal sizes they would all compact at the same moment.
    options.set_write_buffer_size(random.randint(12 * _MEBIBYTE, 20 * _MEBIBYTE))
    options.set_max_write_buffer_number(4)
    options.set_max_bytes_for_level_base(64 * _MEBIBYTE)
    options.set_target_file_size_base(16 * _MEBIBYTE)
    # Catch-up adds small files faster than they are compacted.
    options.set_level_zero_slowdown_writes_trigger(96)
    options.set_level_zero_stop_writes_trigger(128)
    options.create_missing_column_families(True)
    options.set_atomic_flush(True)
    options.set_max_total_wal_size(64 * _MEBIBYTE)
    options.set_max_background_jobs(2)
    # Incremental write-back keeps a flush from delaying the fsync calls of other processes.
    options.set_bytes_per_sync(_MEBIBYTE)
    options.set_wal_bytes_per_sync(_MEBIBYTE)
    options.set_max_open_files(512)
    options.set_keep_log_file_num(2)
    options.set_max_log_file_size(4 * _MEBIBYTE)
    return options


def _write_table_files(staging_directory: Path, rows: Mapping[bytes, bytes | None]) -> Path:
    staging_directory.mkdir(exist_ok=True)
    directory = Path(tempfile.mkdtemp(dir=staging_directory))
    with ExitStack() as cleanup, _ErrorTranslator(directory, is_read_only=True):
        cleanup.callback(shutil.rmtree, directory, ignore_errors=True)
        for code, keys in groupby(sorted(rows), itemgetter(0)):
            # One file per table overlaps no stored file, so it needs no flush or compaction.
            name = _FAMILY_NAMES.get(bytes([code]), _DEFAULT_FAMILY_NAME)
            writer = SstFileWriter(_build_options(name, Cache(0)))
            writer.open(str(directory / f"{name}-{code}"))
            for key in keys:
                writer[key] = rows[key]
            writer.finish()
        cleanup.pop_all()
    return directory


class _ErrorTranslator:
    """A context manager that gives rocksdict's errors a type, and records corruption."""

    def __init__(self, directory: Path, *, is_read_only: bool) -> None:
        self._directory = directory
        self._is_read_only = is_read_only
        self.corruption: CorruptStoreError | None = None

    def __enter__(self) -> None:
        pass

    def __exit__(
        self, error_type: object, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        if error_type is not Exception:
            return
        if not self._is_damage(str(error)):
            raised_type = DiskFullError if os.strerror(errno.ENOSPC) in str(error) else StoreError
            raise raised_type(f"the store in {self._directory} failed: {error}") from error
        self.corruption = CorruptStoreError(f"the store in {self._directory} is corrupt: {error}")
        if not self._is_read_only:
            with suppress(OSError):
                (self._directory / CORRUPTION_MARKER_NAME).write_text(str(error))
        raise self.corruption from error

    def _is_damage(self, message: str) -> bool:
        """A missing file of the store is damage too, unlike other I/O errors."""
        return "Corruption" in message or os.strerror(errno.ENOENT) in message


class RocksStore:
    """The first byte of a key names its table. No call but `write` spans tables."""

    def __init__(self, directory: Path, *, is_read_only: bool = False) -> None:
        """`is_read_only` opens a snapshot: it is not migrated, and no file may be truncated."""
        self._errors = _ErrorTranslator(directory, is_read_only=is_read_only)
        self.stage_rows: RowStager = partial(
            _write_table_files, directory / _STAGING_DIRECTORY_NAME
        )
        self._executor, self._sync_executor = ThreadPoolExecutor(2), ThreadPoolExecutor(1)
        # Serving history to a peer must not evict the filters that new requests need.
        self._scan_options = ReadOptions()
        self._scan_options.fill_cache(False)  # type: ignore[call-arg]
        with ExitStack() as stack:
            # rocksdict writes its settings before RocksDB takes its own lock.
            stack.enter_context(lock_directory(directory))
            if (marker_path := directory / CORRUPTION_MARKER_NAME).exists():
                cause = marker_path.read_text(errors="replace")
                raise CorruptStoreError(f"the store in {directory} is corrupt: {cause}")
            with self._errors:
                self._open_database(directory, is_read_only=is_read_only)
            stack.callback(self._close_database)
            shutil.rmtree(directory / _STAGING_DIRECTORY_NAME, ignore_errors=True)
            version = int.from_bytes(self.get(_VERSION_KEY) or b"")
            if version > STORE_VERSION or (is_read_only and not version):
                raise StoreError(
                    f"the store in {directory} has {version=}, expected 1 to {STORE_VERSION}"
                )
            self._progress = self._verify_continuity(directory)
            if not is_read_only:
                with self._errors:
                    self._migrate(version)
            elif len(self._database.live_files()) != len(list(directory.glob("*.sst"))):
                raise CorruptStoreError(f"the MANIFEST in {directory} omits a table file")
            self._resources = stack.pop_all()

    def _open_database(self, directory: Path, *, is_read_only: bool) -> None:
        names, access = [_DEFAULT_FAMILY_NAME, *_FAMILY_NAMES.values()], AccessType.read_write()
        if is_read_only:
            names, access = Rdict.list_cf(str(directory)), AccessType.read_only(False)
        cache = Cache(24 * _MEBIBYTE)
        # Unless a column family is named, rocksdict reopens it with default options.
        options = {name: _build_options(name, cache) for name in names}
        if is_read_only:
            options[_DEFAULT_FAMILY_NAME].set_wal_recovery_mode(
                DBRecoveryMode.absolute_consistency()
            )
        self._database = Rdict(str(directory), options[_DEFAULT_FAMILY_NAME], options, access)
        self._families = {name: self._database.get_column_family(name) for name in names}
        self._handles = {
            prefix[0]: self._database.get_column_family_handle(name)
            for prefix, name in _FAMILY_NAMES.items()
            if name in names
        }

    def _verify_continuity(self, directory: Path) -> continuity.StoreProgress:
        markers = {
            name: list(self._scan_family(family, *continuity.MARKER_KEY_RANGE))
            for name, family in self._families.items()
            if name in _MARKED_FAMILY_NAMES
        }
        ingestion_count = int.from_bytes(self.get(continuity.INGESTION_COUNT_KEY) or b"")
        try:
            return continuity.verify_markers(markers, ingestion_count=ingestion_count)
        except ValueError as error:
            raise CorruptStoreError(f"the store in {directory} is corrupt: {error}") from error

    def _migrate(self, version: int) -> None:
        """Version 1 has one column family. An interrupted migration resumes at the next start."""
        if version < STORE_VERSION:
            marker = b"" if version else None
            self.write({_VERSION_KEY: STORE_VERSION.to_bytes(4), _MIGRATION_KEY: marker})
        if self.get(_MIGRATION_KEY) is None:
            return
        for prefix in _FAMILY_NAMES:
            stop, family = bytes([prefix[0] + 1]), self._get_family(prefix)
            for key, value in self._scan_family(self._database, prefix, stop):
                family.put(key, value)
            self._database.delete_range(prefix, stop)
        self._flush_memtables()
        # This also removes the payloads that version 1 pruned without rewriting their files.
        self._database.compact_range(None, None)
        self.write({_MIGRATION_KEY: None})

    @property
    def corruption(self) -> CorruptStoreError | None:
        """The first sign of corruption stays here, even if a caller has handled it."""
        return self._errors.corruption

    def _get_family(self, key: bytes) -> Rdict:
        return self._families[_FAMILY_NAMES.get(key[:1], _DEFAULT_FAMILY_NAME)]

    def get(self, key: bytes) -> bytes | None:
        with self._errors:
            return cast("bytes | None", self._get_family(key).get(key))

    def get_many(self, keys: list[bytes]) -> list[bytes | None]:
        with self._errors:
            values = self._get_family(keys[0]).get(cast("list[Any]", keys)) if keys else []
        return cast("list[bytes | None]", values)

    def scan(self, start: bytes, stop: bytes) -> Iterator[tuple[bytes, bytes]]:
        return self._scan_family(self._get_family(start), start, stop)

    def _scan_family(
        self, family: Rdict, start: bytes, stop: bytes
    ) -> Iterator[tuple[bytes, bytes]]:
        with self._errors:
            iterator = family.iter(self._scan_options)
            try:
                iterator.seek(start)
                while iterator.valid() and (key := iterator.key()) < stop:
                    yield key, iterator.value()
                    iterator.next()
                iterator.status()
            finally:
                del iterator  # In a traceback, it would keep the database open.

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        batch, get_handle = WriteBatch(raw_mode=True), self._handles.get
        for key, value in changes.items():
            if value is None:
                batch.delete(key, get_handle(key[0]))
            else:
                batch.put(key, value, get_handle(key[0]))
        for key, value in self._progress.build_marker_changes().items():
            for code in (key[0], OUTCOME_PREFIX[0]):
                if value is None:
                    batch.delete(key, get_handle(code))
                else:
                    batch.put(key, value, get_handle(code))
        with self._errors:
            self._database.write(batch)
        self._progress = self._progress._replace(write_count=self._progress.write_count + 1)

    def ingest_rows(self, staged_rows: Path) -> None:
        """Durably add the result of `stage_rows`: first the entries, then what they refer to."""
        self._ingest_files(staged_rows)
        count = self._progress.ingestion_count + 1
        staged_count = self.stage_rows({continuity.INGESTION_COUNT_KEY: count.to_bytes(8)})
        self._ingest_files(staged_count)
        self.discard_rows(staged_count)
        self._progress = self._progress._replace(ingestion_count=count)

    def _ingest_files(self, directory: Path) -> None:
        all_paths, options = sorted(directory.iterdir()), IngestExternalFileOptions()
        options.set_move_files(True)
        with self._errors:
            for name, family in self._families.items():
                if paths := [path for path in all_paths if path.name.startswith(f"{name}-")]:
                    family.ingest_external_file(list(map(str, paths)), options)

    def discard_rows(self, staged_rows: Path) -> None:
        shutil.rmtree(staged_rows)

    def delete_range(self, start: bytes, stop: bytes) -> None:
        with self._errors:
            self._get_family(start).delete_range(start, stop)

    def sync(self) -> None:
        """Make every earlier write durable."""
        with self._errors:
            self._database.flush_wal(True)

    def start_sync(self) -> asyncio.Future[None]:
        """Start `sync` at once, on a thread that no purge can occupy."""
        return asyncio.get_running_loop().run_in_executor(self._sync_executor, self.sync)

    async def sync_in_thread(self) -> None:
        await self._run_in_thread(self.sync)

    async def purge_in_thread(self) -> None:
        """Remove every deleted or overwritten payload from the files, including the WAL."""
        await self._run_in_thread(self._purge_payloads)

    async def _run_in_thread(self, function: Callable[[], None]) -> None:
        """Syncs, flushes and compactions release the GIL, so the event loop runs meanwhile."""
        await asyncio.get_running_loop().run_in_executor(self._executor, function)

    def _purge_payloads(self) -> None:
        with self._errors:
            self._flush_memtables()
            # One call for all keys would rewrite every file between the oldest erased payload and
            # the newest. Each pass moves files down, and splits them where the last level's end.
            for level in range(_LAST_LEVEL):
                self._compact_payload_level(level)
            self._merge_payload_files()

    def _merge_payload_files(self) -> None:
        """Each purge adds a small file to the last level, which RocksDB never compacts by itself.

        One merge per purge removes more files than that, and bounds the purge's duration.
        """
        files = [
            file
            for file in self._database.live_files()
            if file["level"] == _LAST_LEVEL and file["start_key"].startswith(PAYLOAD_PREFIX)
        ]
        adjacent_files: deque[dict[str, Any]] = deque()
        longest_run: list[dict[str, Any]] = []
        size_bytes = 0
        for file in sorted(files, key=itemgetter("start_key")):
            adjacent_files.append(file)
            size_bytes += file["size"]
            while size_bytes > _MAX_MERGED_SIZE_BYTES:
                size_bytes -= adjacent_files.popleft()["size"]
            if len(adjacent_files) > len(longest_run):
                longest_run = list(adjacent_files)
        if len(longest_run) >= _MIN_MERGED_FILE_COUNT:
            options = CompactOptions()
            options.set_bottommost_level_compaction(BottommostLevelCompaction.force_optimized())
            start_key, end_key = longest_run[0]["start_key"], longest_run[-1]["end_key"]
            self._get_family(start_key).compact_range(start_key, end_key, options)

    def _compact_payload_level(self, level: int) -> None:
        """An automatic compaction can replace files meanwhile, so they are listed again."""
        compacted_names: set[str] = set()
        while start_keys := {
            file["name"]: file["start_key"]
            for file in self._database.live_files()
            if file["level"] == level and file["start_key"].startswith(PAYLOAD_PREFIX)
        }:
            # rocksdict's `compact_range` returns no status.
            if names := compacted_names.intersection(start_keys):
                raise IncompletePurgeError(
                    f"the compaction of {min(names)} failed, so erased data may remain; "
                    "the disk may be nearly full"
                )
            compacted_names.update(start_keys)
            for key in start_keys.values():
                self._get_family(key).compact_range(key, key)

    def _flush_memtables(self) -> None:
        """RocksDB deletes a WAL file once every column family has flushed its writes."""
        for family in self._families.values():
            family.flush()

    def verify_checksums(self) -> Iterator[None]:
        """Read every block, and yield after about each millisecond with no file pinned."""
        for family in self._families.values():
            start: bytes | None = b""
            while start is not None:
                start = self._read_slice(family, start)
                yield

    def _read_slice(self, family: Rdict, start: bytes) -> bytes | None:
        cost_bytes = 0
        for key, value in self._scan_family(family, start, b"\xff"):
            if cost_bytes >= _MEBIBYTE:
                return key
            cost_bytes += len(value) + _ROW_COST_BYTES
        return None

    def create_snapshot(self, output_directory: Path) -> None:
        """Write a consistent copy, of hard links if it is on the same file system."""
        with self._errors:
            Checkpoint(self._database).create_checkpoint(str(output_directory))

    def close(self) -> None:
        self._resources.close()

    def _close_database(self) -> None:
        self._executor.shutdown()
        self._sync_executor.shutdown()
        self._handles.clear()
        # Each of these holds the database open, and is released even if its flush fails.
        for family in self._families.values():
            with suppress(StoreError), self._errors:
                family.close()
        with suppress(CorruptStoreError), self._errors:
            self._database.close()
