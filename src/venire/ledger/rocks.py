"""The on-disk key-value store."""

import asyncio
import fcntl
import os
import random
import re
import shutil
import tempfile
import time
from collections.abc import Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager, suppress
from functools import partial
from itertools import accumulate, groupby, pairwise
from operator import itemgetter
from pathlib import Path
from typing import Any, Final, cast

from rocksdict import (
    AccessType,
    BlockBasedIndexType,
    BlockBasedOptions,
    BottommostLevelCompaction,
    Cache,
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

from venire.clock import block_thread
from venire.files import create_directory, sync_directory, write_file_atomically
from venire.ledger import continuity, payload_table
from venire.ledger.payload_table import KeyRange, PayloadTable
from venire.ledger.purger import Purger, RowOperations
from venire.ledger.store import OUTCOME_PREFIX, PAYLOAD_PREFIX, RowStager
from venire.ledger.store_errors import (
    CORRUPTION_MARKER_NAME,
    CorruptStoreError,
    ErrorTranslator,
    IncompletePurgeError,
    StoreError,
)

STORE_VERSION: Final = 3

_STAGING_DIRECTORY_NAME: Final = "staging"
_STORE_FILE_PATTERN: Final = re.compile(
    r"\d{6,}\.(sst|log|dbtmp)|(MANIFEST|OPTIONS)-\d+(\.dbtmp)?|CURRENT|IDENTITY|LOCK"
    rf"|LOG(\.old\.\d+)?|rocksdict-config\.json|{_STAGING_DIRECTORY_NAME}"
    rf"|{payload_table.DIRECTORY_NAME}"
)
_VERSION_KEY: Final = b"\x00version"
_MIGRATION_KEY: Final = b"\x00migrating"
_SCAN_CURSOR_KEY: Final = b"\x00scanned"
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
_STEPS_PER_SCAN_CURSOR: Final = 16
# The keys between two of these are in one family.
_FAMILY_BOUNDS: Final = (
    b"",
    *(bytes([prefix[0] + offset]) for prefix in sorted(_FAMILY_NAMES) for offset in (0, 1)),
    b"\xff",
)
# A repair costs 40 ms besides its reads, so it takes this many bytes, or at most 256 files.
_VERIFICATION_SIZE_BYTES: Final = 1024 * _MEBIBYTE
_MIN_FILE_COST_BYTES: Final = _VERIFICATION_SIZE_BYTES // 256
_COMPACTION_TIMEOUT_S: Final = 0.5
# RocksDB reports a failed unlink only in this file.
_INFO_LOG_NAME: Final = "LOG"
_FAILED_UNLINK_PATTERN: Final = re.compile(rb"Failed to delete .*")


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
    for name in (_STAGING_DIRECTORY_NAME, payload_table.DIRECTORY_NAME):
        with suppress(FileNotFoundError):
            shutil.rmtree(directory / name)
    (directory / CORRUPTION_MARKER_NAME).unlink(missing_ok=True)
    with ErrorTranslator(directory, is_read_only=True):
        Rdict.destroy(str(directory))


def link_store(directory: Path, output_directory: Path) -> None:
    """Durably copy a closed store. Its table and payload files become hard links."""
    create_directory(output_directory, mode=0o700)
    for path in directory.iterdir():
        if path.is_dir():
            link_store(path, output_directory / path.name)
        elif path.suffix == ".sst" or directory.name == payload_table.DIRECTORY_NAME:
            (output_directory / path.name).hardlink_to(path)
        else:
            write_file_atomically(output_directory / path.name, path.read_bytes())
    sync_directory(output_directory)


def list_store_files(directory: Path) -> list[Path]:
    return [
        path for path in sorted(directory.iterdir()) if _STORE_FILE_PATTERN.fullmatch(path.name)
    ]


def move_store_files(source: Path, destination: Path, *, store_directory: Path) -> None:
    """Move a store out of `store_directory`, or into it. Other files remain.

    After an interruption, `store_directory` opens as corrupt.
    """
    with lock_directory(store_directory):
        (marker_path := store_directory / CORRUPTION_MARKER_NAME).touch()
        sync_directory(store_directory)
        for path in list_store_files(source):
            path.rename(destination / path.name)
        sync_directory(destination)
        sync_directory(source)
        marker_path.unlink()
        sync_directory(store_directory)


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
    # Each flush and compaction holds RocksDB's mutex for about 0.5 µs per file of its family, and
    # reads wait for that mutex.
    options.set_target_file_size_base(64 * _MEBIBYTE)
    options.set_target_file_size_multiplier(2)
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
        # A store of version 2 holds all payloads here until they have moved. With one level above
        # the last, and compactions of one file each, erasing one rewrites about one file.
        options.set_max_bytes_for_level_multiplier(1e6)
        options.set_max_compaction_bytes(1)
        options.set_target_file_size_base(16 * _MEBIBYTE)
        options.set_target_file_size_multiplier(1)
    options.set_block_based_table_factory(table_options)
    # Replicas write the same data, so with equal sizes they would all compact at the same moment.
    options.set_write_buffer_size(random.randint(12 * _MEBIBYTE, 20 * _MEBIBYTE))
    options.set_max_write_buffer_number(4)
    options.set_max_bytes_for_level_base(64 * _MEBIBYTE)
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
    # Each flush and compaction lists the directory, and so repeats a failed unlink.
    options.set_delete_obsolete_files_period_micros(0)
    options.set_keep_log_file_num(2)
    options.set_max_log_file_size(4 * _MEBIBYTE)
    return options


def _build_uncached_options() -> ReadOptions:
    """Serving history to a peer must not evict the filters that new requests need."""
    options = ReadOptions()
    options.fill_cache(False)  # type: ignore[call-arg]
    return options


def _stage_rows(
    staging_directory: Path, rows: Mapping[bytes, bytes | None], *, has_payload_files: bool = True
) -> Path:
    staging_directory.mkdir(exist_ok=True)
    directory = Path(tempfile.mkdtemp(dir=staging_directory))
    with ExitStack() as cleanup, ErrorTranslator(directory, is_read_only=True):
        cleanup.callback(shutil.rmtree, directory, ignore_errors=True)
        for code, keys in groupby(sorted(rows), itemgetter(0)):
            if code == PAYLOAD_PREFIX[0] and has_payload_files:
                payload_table.stage_files(directory, ((key, rows[key] or b"") for key in keys))
                continue
            # One file per table overlaps no stored file, so it needs no flush or compaction.
            name = _FAMILY_NAMES.get(bytes([code]), _DEFAULT_FAMILY_NAME)
            writer = SstFileWriter(_build_options(name, Cache(0)))
            writer.open(str(directory / f"{name}-{code}"))
            for key in keys:
                if (row := rows[key]) is None:
                    del writer[key]
                else:
                    writer[key] = row
            writer.finish()
        cleanup.pop_all()
    return directory


def find_unverified_tables(paths: list[Path]) -> list[str]:
    """Read every block of the table files, and return the names of those that need another check.

    rocksdict cannot read a single file. But a repair reads each, and sets aside the damaged ones
    and the ingested ones, which name no family. Both can be read by their range of keys.
    """
    if not paths:
        return []
    with tempfile.TemporaryDirectory() as directory:
        for path in paths:
            Path(directory, path.name).symlink_to(path.absolute())
        Rdict.repair(directory, Options(raw_mode=True))
        return [path.name for path in paths if not Path(directory, path.name).exists()]


class RocksStore:
    """The first byte of a key names its table. No call but `write` spans tables."""

    def __init__(
        self, directory: Path, *, is_read_only: bool = False, stages_in_parent: bool = False
    ) -> None:
        """`is_read_only` opens a backup: it is not migrated, and no WAL may be truncated.

        With `stages_in_parent`, `stage_rows` uses the directory of the store that contains this
        one. Another process may then still call it after `directory` is renamed or deleted.
        """
        self._errors = ErrorTranslator(directory, is_read_only=is_read_only)
        staging_parent = directory.parent if stages_in_parent else directory
        self.stage_rows: RowStager = partial(_stage_rows, staging_parent / _STAGING_DIRECTORY_NAME)
        self._executor, self._sync_executor = ThreadPoolExecutor(1), ThreadPoolExecutor(1)
        self._compaction_executor, self._read_executor = (
            ThreadPoolExecutor(1),
            ThreadPoolExecutor(1),
        )
        self._directory = directory
        self._info_log_location = 0, 0  # The inode, and the offset through which it was read.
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
            with self._errors:
                self._payloads = PayloadTable(directory, self._get_row, self._scan_rows)
                if not is_read_only:
                    self._migrate(version)
                    self._payloads.delete_unused_files()
            operations = RowOperations(
                self._scan_rows, self._write_rows, self.sync, self._compact_payloads
            )
            self._purger = Purger(self._payloads, operations, self._errors)
            stack.callback(self._purger.close)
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
        """Version 1 has one column family. An interrupted migration resumes at the next start.

        Version 2 has no payload files, and `move_payloads` creates them.
        """
        if version < STORE_VERSION:
            marker = {_MIGRATION_KEY: b""} if version == 1 else {}
            self.write({_VERSION_KEY: STORE_VERSION.to_bytes(4), **marker})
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
        if not key.startswith(PAYLOAD_PREFIX):
            return self._get_row(key)
        with self._errors:
            return self._payloads.get(key)

    def _get_row(self, key: bytes) -> bytes | None:
        with self._errors:
            return cast("bytes | None", self._get_family(key).get(key))

    def get_many(self, keys: list[bytes]) -> list[bytes | None]:
        if not keys or keys[0].startswith(PAYLOAD_PREFIX):
            return list(map(self.get, keys))
        with self._errors:
            values = self._get_family(keys[0]).get(cast("list[Any]", keys))
        return cast("list[bytes | None]", values)

    def get_many_in_thread(self, keys: list[bytes]) -> asyncio.Future[list[bytes | None]]:
        """RocksDB reads several rows without the GIL. `keys` must not be those of payloads."""
        return asyncio.get_running_loop().run_in_executor(self._read_executor, self.get_many, keys)

    def scan(self, start: bytes, stop: bytes) -> Iterator[tuple[bytes, bytes]]:
        is_payload = start.startswith(PAYLOAD_PREFIX)
        return (self._scan_payloads if is_payload else self._scan_rows)(start, stop)

    def _scan_payloads(self, start: bytes, stop: bytes) -> Iterator[tuple[bytes, bytes]]:
        with self._errors:
            yield from self._payloads.scan(start, stop)

    def _scan_rows(self, start: bytes, stop: bytes) -> Iterator[tuple[bytes, bytes]]:
        return self._scan_family(self._get_family(start), start, stop)

    def _scan_family(
        self, family: Rdict, start: bytes, stop: bytes
    ) -> Iterator[tuple[bytes, bytes]]:
        options = _build_uncached_options()
        # Without it, the iterator would pass every tombstone up to the next row.
        options.set_iterate_upper_bound(stop)
        with self._errors:
            iterator = family.iter(options)
            try:
                iterator.seek(start)
                while iterator.valid():
                    yield iterator.key(), iterator.value()
                    iterator.next()
                iterator.status()
            finally:
                del iterator  # In a traceback, it would keep the database open.

    def write(self, changes: Mapping[bytes, bytes | None]) -> None:
        """An empty payload counts as deleted. No encoded row of a `Table` is empty."""
        self._write_rows(changes, has_deletion_rows=True)

    def _write_rows(
        self,
        changes: Mapping[bytes, bytes | None],
        *,
        has_deletion_rows: bool = False,
        deleted_range: KeyRange | None = None,
    ) -> None:
        batch, get_handle = WriteBatch(raw_mode=True), self._handles.get
        if deleted_range:
            batch.delete_range(*deleted_range, get_handle(deleted_range[0][0]))
        for key, value in changes.items():
            if value is not None:
                batch.put(key, value, get_handle(key[0]))
            elif has_deletion_rows and key.startswith(PAYLOAD_PREFIX):
                batch.put(key, payload_table.DELETION_ROW, get_handle(key[0]))
            else:
                batch.delete(key, get_handle(key[0]))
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
        with self._errors:
            move = None if self._purger.is_moving() else self._payloads.adopt_files(staged_rows)
            if move is None and (payloads := dict(payload_table.read_staged_rows(staged_rows))):
                self._ingest_changes(payloads)
        count = self._progress.ingestion_count + 1
        changes = {continuity.INGESTION_COUNT_KEY: count.to_bytes(8)}
        self._ingest_changes(changes | (move.index_changes if move else {}))
        self._progress = self._progress._replace(ingestion_count=count)
        if move:
            self._payloads.finish_move(move)

    def _ingest_changes(self, changes: Mapping[bytes, bytes | None]) -> None:
        staging_directory = self._directory / _STAGING_DIRECTORY_NAME
        directory = _stage_rows(staging_directory, changes, has_payload_files=False)
        self._ingest_files(directory)
        self.discard_rows(directory)

    async def wait_for_move(self) -> None:
        """An `ingest_rows` that directly follows need not write its payloads a second time."""
        await self._purger.wait_for_move()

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
        payloads, changes = self._payloads, {}
        if start.startswith(PAYLOAD_PREFIX):
            # This comes first, because the rows may hide zeroed payloads from the other thread.
            changes = payloads.set_deleted_ranges([*payloads.deleted_ranges, (start, stop)])
        self._write_rows(changes, deleted_range=(start, stop))

    def sync(self) -> None:
        """Make every earlier write durable."""
        with self._errors:
            self._database.flush_wal(True)

    def start_sync(self) -> asyncio.Future[None]:
        """Start `sync` at once, on a thread that no purge can occupy."""
        return asyncio.get_running_loop().run_in_executor(self._sync_executor, self.sync)

    async def sync_in_thread(self) -> None:
        """Syncs, flushes and compactions release the GIL, so the event loop runs meanwhile."""
        await asyncio.get_running_loop().run_in_executor(self._executor, self.sync)

    async def move_payloads(self) -> bool:
        """Move rows into the payload files. Return whether further ones may be waiting."""
        return await self._purger.move_payloads()

    async def purge_in_thread(self) -> None:
        """Remove every deleted or overwritten payload from the files, including the WAL.

        Until the next call of this or of `move_payloads`, the MANIFEST and the files that it names
        are a consistent store without the WAL, and no payload file changes.
        """
        self.write({})  # Without a write, no flush would run.
        await self._purger.purge_payloads()

    async def compact_in_thread(self, key_ranges: Sequence[KeyRange]) -> None:
        """Free the space of the deleted rows in `key_ranges`. A purge does that for payloads."""

        def compact_range(start: bytes, stop: bytes) -> None:
            with self._errors:
                self._get_family(start).compact_range(start, stop, options)

        options, loop = CompactOptions(), asyncio.get_running_loop()
        options.set_bottommost_level_compaction(BottommostLevelCompaction.force_optimized())
        options.set_exclusive_manual_compaction(False)
        for start, stop in key_ranges:
            if start < stop and not start.startswith(PAYLOAD_PREFIX):
                await loop.run_in_executor(self._compaction_executor, compact_range, start, stop)

    def estimate_row_count(self, key: bytes) -> int:
        """Count the live rows of the column family that holds `key`."""
        with self._errors:
            return self._get_family(key).property_int_value("rocksdb.estimate-num-keys") or 0

    def _compact_payloads(self, moved_key: bytes) -> None:
        """Every row before `moved_key` was moved. Each call here takes all files in turn."""
        family, options = self._get_family(PAYLOAD_PREFIX), CompactOptions()
        options.set_bottommost_level_compaction(BottommostLevelCompaction.force_optimized())
        with self._errors:
            self._flush_memtables()
            # rocksdict's `compact_range` returns no status.
            error_count = self._database.property_int_value("rocksdb.background-errors")
            # This begins with an atomic flush of all families.
            family.compact_range(None, None)
            # A file of tombstones that overlaps no other reaches the last level unchanged.
            family.compact_range(PAYLOAD_PREFIX, moved_key, options)
            if error_count != self._database.property_int_value("rocksdb.background-errors"):
                raise IncompletePurgeError(cause="a compaction failed")
            self._wait_for_compactions()
            if match := _FAILED_UNLINK_PATTERN.search(self._read_new_info_log()):
                raise IncompletePurgeError(cause=match[0].decode(errors="replace"))

    def _wait_for_compactions(self) -> None:
        """One that the flush has triggered would replace the files that a backup copies next."""
        end_time_s = time.monotonic() + _COMPACTION_TIMEOUT_S
        while time.monotonic() < end_time_s and any(
            family.property_int_value(f"rocksdb.{name}")
            for family in self._families.values()
            for name in ("compaction-pending", "num-running-compactions")
        ):
            block_thread(_COMPACTION_TIMEOUT_S / 100)

    def _read_new_info_log(self) -> bytes:
        inode, offset = self._info_log_location
        with suppress(FileNotFoundError), (self._directory / _INFO_LOG_NAME).open("rb") as file:
            current_inode = os.fstat(file.fileno()).st_ino
            file.seek(offset if current_inode == inode else 0)
            data = file.read()
            self._info_log_location = current_inode, file.tell()
            return data
        return b""  # RocksDB is rotating it.

    def _flush_memtables(self) -> None:
        """RocksDB deletes a WAL file once every column family has flushed its writes."""
        for family in self._families.values():
            family.flush()

    def verify_checksums(self) -> Iterator[None]:
        """Read every block to the end of a pass, and yield after about each millisecond.

        No file is pinned between two steps. The pass resumes after a restart.
        """
        key: bytes | None = self.get(_SCAN_CURSOR_KEY) or b""
        step_count = 0
        while key is not None:
            key, step_count = self._verify_slice(key), step_count + 1
            if step_count % _STEPS_PER_SCAN_CURSOR == 0 or (
                key is None and self.get(_SCAN_CURSOR_KEY)
            ):
                self.write({_SCAN_CURSOR_KEY: key})
            yield

    def _verify_slice(self, start: bytes) -> bytes | None:
        cost_bytes = 0
        for first_key, stop in pairwise(_FAMILY_BOUNDS):
            for key, value in self.scan(max(start, first_key), stop) if start < stop else ():
                if cost_bytes >= _MEBIBYTE:
                    return key
                cost_bytes += len(value) + _ROW_COST_BYTES
        return None

    def list_file_sizes(self) -> dict[str, int]:
        """List the table and payload files by relative path. This holds the GIL throughout."""
        with self._errors:
            sizes_bytes = {
                Path(file["name"]).name: file["size"] for file in self._database.live_files()
            }
        return sizes_bytes | {
            f"{payload_table.DIRECTORY_NAME}/{name}": size_bytes
            for name, size_bytes in self._payloads.list_file_sizes().items()
        }

    def verify_files(self, relative_paths: Sequence[str]) -> Iterator[str]:
        """Yield each of these files of `list_file_sizes` once all its blocks have been read."""
        with self._errors:
            tables = {Path(file["name"]).name: file for file in self._database.live_files()}
            offsets = accumulate(
                max(tables[name]["size"] if name in tables else 0, _MIN_FILE_COST_BYTES)
                for name in relative_paths
            )
            pairs = zip(offsets, relative_paths, strict=True)
            for _, group in groupby(pairs, lambda pair: pair[0] // _VERIFICATION_SIZE_BYTES):
                chunk = [name for _, name in group]
                paths = [self._directory / name for name in chunk if name in tables]
                for name in find_unverified_tables(paths):
                    start, stop = tables[name]["start_key"], tables[name]["end_key"] + b"\x00"
                    for family in self._families.values():
                        for _ in self._scan_family(family, start, stop):
                            pass
                for name in chunk:
                    if name not in tables:
                        self._payloads.verify_file(Path(name).name)
                    yield name

    def close(self) -> None:
        self._resources.close()

    def _close_database(self) -> None:
        self._executor.shutdown()
        self._sync_executor.shutdown()
        self._compaction_executor.shutdown()
        self._read_executor.shutdown()
        self._handles.clear()
        # Each of these holds the database open, and is released even if its flush fails.
        for family in self._families.values():
            with suppress(StoreError), self._errors:
                family.close()
        with suppress(CorruptStoreError), self._errors:
            self._database.close()
