"""The table of payloads, which begin as rows of RocksDB and then move into payload files.

A row hides the file's payload of the same key, and an empty row marks a deletion. So a write
touches no file, and is atomic with its round. A move first syncs the rows, then changes the files,
then writes their indexes, and last deletes the rows. After a crash it is simply repeated. A
catch-up writes whole files instead, which the table adopts.

Each file covers the keys after the previous file's *bound*, through its own.
"""

import heapq
import os
from bisect import bisect_left
from collections.abc import Callable, Iterator
from functools import lru_cache
from itertools import groupby, islice, takewhile
from operator import itemgetter
from pathlib import Path
from typing import Final, NamedTuple, TypeAlias

import msgspec
from msgspec.structs import replace

from venire.files import create_directory, sync_directory
from venire.ledger.payload_files import (
    DamagedPayloadFileError,
    FileIndex,
    format_file_name,
    read_payloads,
    update_file,
)
from venire.ledger.store import PAYLOAD_PREFIX

KeyRange: TypeAlias = tuple[bytes, bytes]
Rows: TypeAlias = Iterator[tuple[bytes, bytes]]

DIRECTORY_NAME: Final = "payloads"
DELETION_ROW: Final = b""
# The bound of the file to which new payloads are appended, until it is full.
END_KEY: Final = bytes([PAYLOAD_PREFIX[0] + 1])

# By bound: a `FileIndex`.
_INDEX_PREFIX: Final = b"\x00i"
# By file name: the bound and the size. Unlike the indexes, these rows are read at each start.
_FILE_PREFIX: Final = b"\x00f"
# The deleted ranges of keys that the files may still hold.
_RANGES_KEY: Final = b"\x00ranges"
# A file is full at either limit, and is split at twice that. They also bound one move's rows.
_FULL_SIZE_BYTES: Final = 16 * 1024 * 1024
_FULL_PAYLOAD_COUNT: Final = 4096
# A file that is this many times as large as its payloads is replaced.
_MAX_SIZE_RATIO: Final = 1.5
# They share one sync of the WAL and one write, which takes about 0.1 ms per index.
_FILES_PER_MOVE: Final = 32
_PAYLOADS_PER_WINDOW: Final = 128
# An index has about 100 kB.
_CACHED_INDEX_COUNT: Final = 32

_STAGED_INDEXES_NAME: Final = "payload-indexes"

_INDEX_DECODER: Final = msgspec.msgpack.Decoder(FileIndex)
_FILE_DECODER: Final = msgspec.msgpack.Decoder(tuple[bytes, int])


class FileChange(NamedTuple):
    bound: bytes
    file_index: FileIndex | None  # None if no file has that bound yet.
    rows: dict[bytes, bytes]
    deleted_range: KeyRange = b"", b""


class Move(NamedTuple):
    """What remains to be done once the files have changed."""

    index_changes: dict[bytes, bytes | None]
    moved_rows: list[tuple[bytes, bytes]]
    replaced_names: list[str]
    next_key: bytes
    # Whether no file held a payload from `next_key` on.
    is_beyond_files: bool

    def is_full(self) -> bool:
        """Return whether further rows may be waiting."""
        budget = _Budget()
        budget.take_rows(iter(self.moved_rows))
        return budget.is_spent()


class _Budget:
    def __init__(self) -> None:
        self._size_bytes = self._row_count = 0

    def is_spent(self) -> bool:
        return self._size_bytes >= _FULL_SIZE_BYTES or self._row_count >= _FULL_PAYLOAD_COUNT

    def take_rows(self, rows: Rows) -> dict[bytes, bytes]:
        taken = {}
        while not self.is_spent() and (row := next(rows, None)):
            taken[row[0]] = row[1]
            self._size_bytes += len(row[1])
            self._row_count += 1
        return taken


def _split_files(rows: Rows) -> Iterator[dict[bytes, bytes]]:
    return iter(lambda: _Budget().take_rows(rows), {})


def stage_files(directory: Path, rows: Rows) -> None:
    """Write new payloads, which come in key order, for `PayloadTable.adopt_files`."""
    indexes = [
        update_file(directory, FileIndex(number), {}, payloads)
        for number, payloads in enumerate(_split_files(rows))
    ]
    (directory / _STAGED_INDEXES_NAME).write_bytes(msgspec.msgpack.encode(indexes))


def _read_staged_indexes(directory: Path) -> list[FileIndex]:
    path = directory / _STAGED_INDEXES_NAME
    return msgspec.msgpack.decode(path.read_bytes(), type=list[FileIndex]) if path.exists() else []


def read_staged_rows(directory: Path) -> Rows:
    for index in _read_staged_indexes(directory):
        yield from read_payloads(directory, index.number, index.iterate_locations())


def _build_index_changes(
    bound: bytes, index: FileIndex, *, is_deleted: bool = False
) -> dict[bytes, bytes | None]:
    file_key = _FILE_PREFIX + format_file_name(index.number).encode()
    rows = {_INDEX_PREFIX + bound: index, file_key: (bound, index.size_bytes)}
    return {key: None if is_deleted else msgspec.msgpack.encode(row) for key, row in rows.items()}


class PayloadTable:
    """One thread plans a move and changes the files, while the event loop reads and writes."""

    def __init__(
        self,
        store_directory: Path,
        get_row: Callable[[bytes], bytes | None],
        scan_rows: Callable[[bytes, bytes], Rows],
    ) -> None:
        self._directory = store_directory / DIRECTORY_NAME
        self._get_row, self._scan_rows = get_row, scan_rows
        self._get_index = lru_cache(_CACHED_INDEX_COUNT)(self._load_index)
        data = get_row(_RANGES_KEY)
        self.deleted_ranges = msgspec.msgpack.decode(data, type=list[KeyRange]) if data else []
        files = self._list_files()
        self._bounds = sorted(bound for bound, _ in files.values())
        sizes_bytes = {name: size_bytes for name, (_, size_bytes) in files.items()}
        self._next_number = 1 + int(max(sizes_bytes, default="0").partition(".")[0])
        # Files that no index names, as a crash or a failed move leaves them.
        self.unused_names: set[str] = set()
        for entry in os.scandir(self._directory) if self._directory.exists() else ():
            if (size_bytes := sizes_bytes.pop(entry.name, None)) is None:
                self.unused_names.add(entry.name)
            elif entry.stat().st_size < size_bytes:
                raise DamagedPayloadFileError(f"{entry.path} is shorter than {size_bytes=}")
        if sizes_bytes:
            raise DamagedPayloadFileError(f"{self._directory / min(sizes_bytes)} is missing")

    def list_file_sizes(self) -> dict[str, int]:
        return {name: size_bytes for name, (_, size_bytes) in self._list_files().items()}

    def _list_files(self) -> dict[str, tuple[bytes, int]]:
        return {
            key.removeprefix(_FILE_PREFIX).decode(): _FILE_DECODER.decode(data)
            for key, data in self._scan_rows(_FILE_PREFIX, _FILE_PREFIX + b"\xff")
        }

    def set_deleted_ranges(self, ranges: list[KeyRange]) -> dict[bytes, bytes | None]:
        """Return the changes that the caller must write."""
        self.deleted_ranges = ranges
        return {_RANGES_KEY: msgspec.msgpack.encode(ranges) if ranges else None}

    def is_range_deleted(self, key: bytes) -> bool:
        return any(start <= key < stop for start, stop in self.deleted_ranges)

    def get(self, key: bytes) -> bytes | None:
        if (row := self._get_row(key)) is not None:
            return row or None
        for _, index in islice(self._scan_indexes(key), 1):
            for _, payload in self._read_range(index, key, key + b"\x00"):
                return payload
        return None

    def scan(self, start: bytes, stop: bytes) -> Rows:
        """Read short windows, because a seek passes each moved row's tombstone in its range."""
        while start < stop:
            first_key, window_stop, index = self._find_window(start)
            window_stop = min(window_stop, stop)
            # For each key, a row comes before the file's payload.
            sources = [self._scan_rows(start, window_stop)]
            if index and first_key < window_stop:
                sources.append(self._scan_file(index, first_key, window_stop))
            for key, rows in groupby(heapq.merge(*sources, key=itemgetter(0)), itemgetter(0)):
                if payload := next(rows)[1]:
                    yield key, payload
            start = window_stop

    def _find_window(self, start: bytes) -> tuple[bytes, bytes, FileIndex | None]:
        """Return the range of the next few payloads that one file holds, and that file's index."""
        # A pruned range can cover thousands of files until they are deleted.
        for range_start, range_stop in sorted(self.deleted_ranges):
            start = range_stop if range_start <= start < range_stop else start
        for bound, index in self._scan_indexes(start):
            stop_index = index.find_record_index(start) + _PAYLOADS_PER_WINDOW
            is_last = stop_index >= index.count_payloads()
            return start, bound + b"\x00" if is_last else index.get_key(stop_index), index
        return start, b"\xff", None

    def _scan_file(self, index: FileIndex, start: bytes, stop: bytes) -> Rows:
        try:
            for key, payload in self._read_range(index, start, stop):
                start = key + b"\x00"
                yield key, payload
        except DamagedPayloadFileError:
            # A move zeroes the payloads that rows hide, and then outdates `index`.
            for key, _ in index.iterate_locations(start):
                if key < stop and (current_payload := self.get(key)):
                    yield key, current_payload

    def _read_range(self, index: FileIndex, start: bytes, stop: bytes) -> Rows:
        locations = takewhile(lambda item: item[0] < stop, index.iterate_locations(start))
        visible = (item for item in locations if not self.is_range_deleted(item[0]))
        return read_payloads(self._directory, index.number, visible)

    def _scan_indexes(self, start: bytes) -> Iterator[tuple[bytes, FileIndex]]:
        """Begin with the file that covers `start`."""
        while (bound_index := bisect_left(self._bounds, start)) < len(self._bounds):
            bound = self._bounds[bound_index]
            yield bound, self._get_index(bound)
            start = bound + b"\x00"

    def _load_index(self, bound: bytes) -> FileIndex:
        if (data := self._get_row(_INDEX_PREFIX + bound)) is None:
            raise DamagedPayloadFileError(f"the index of the file with {bound=} is missing")
        return _INDEX_DECODER.decode(data)

    def verify_file(self, name: str) -> None:
        bound, _ = _FILE_DECODER.decode(self._get_row(_FILE_PREFIX + name.encode()) or b"")
        _, index = next(self._scan_indexes(bound))
        for _ in self._scan_file(index, b"", END_KEY):
            pass

    def plan_range_deletion(self, key_range: KeyRange, start: bytes) -> list[FileChange]:
        """Return the changes of the next files from the key `start` on."""
        changes = []
        for bound, index in islice(self._scan_indexes(start), _FILES_PER_MOVE):
            if start < key_range[1]:
                changes.append(FileChange(bound, index, {}, key_range))
            start = bound
        return changes

    def plan_row_move(self, start: bytes) -> list[FileChange]:
        """Return the changes that the next rows from the key `start` on cause."""
        changes: list[FileChange] = []
        budget = _Budget()
        while len(changes) < _FILES_PER_MOVE and not budget.is_spent():
            if (first_row := next(self._scan_rows(start, END_KEY), None)) is None:
                break
            bound, index = next(self._scan_indexes(first_row[0]), (END_KEY, None))
            start = min(bound + b"\x00", END_KEY)
            if rows := budget.take_rows(self._scan_rows(first_row[0], start)):
                changes.append(FileChange(bound, index, rows))
        return changes

    def change_files(self, changes: list[FileChange]) -> Move:
        """The rows and deleted ranges of `changes` must be durable."""
        create_directory(self._directory, mode=0o700)
        rows = [row for change in changes for row in change.rows.items()]
        last_bound, last_index, *_ = changes[-1]
        next_key = (rows[-1][0] if rows else last_bound) + b"\x00"
        is_beyond_files = last_bound == END_KEY and (
            last_index is None or last_index.get_last_key() < next_key
        )
        move = Move({}, rows, [], next_key, is_beyond_files)
        first_number = self._next_number
        for change in changes:
            old_index, new_indexes = change.file_index, self._change_file(change)
            if old_index:
                move.index_changes.update(
                    _build_index_changes(change.bound, old_index, is_deleted=True)
                )
                if old_index.number not in [index.number for index in new_indexes]:
                    move.replaced_names.append(format_file_name(old_index.number))
            for index in new_indexes:
                keeps_bound = index is new_indexes[-1] and not _is_full(index, change.bound)
                bound = change.bound if keeps_bound else index.get_last_key()
                move.index_changes.update(_build_index_changes(bound, index))
        if self._next_number != first_number:
            sync_directory(self._directory)
        return move

    def _change_file(self, change: FileChange) -> list[FileIndex]:
        """Return the indexes of the files that take the place of `change.file_index`."""
        _, index, rows, (start, stop) = change
        payloads = {key: payload for key, payload in rows.items() if payload}
        if index:
            kept = {
                key: location
                for key, location in index.iterate_locations()
                if key not in rows and not start <= key < stop
            }
            added_bytes = sum(map(len, payloads.values()))
            used_bytes = added_bytes + sum(size_bytes for _, size_bytes, _ in kept.values())
            if (
                index.size_bytes + added_bytes <= _MAX_SIZE_RATIO * used_bytes
                and used_bytes <= 2 * _FULL_SIZE_BYTES
                and len(kept) + len(payloads) <= 2 * _FULL_PAYLOAD_COUNT
                # A copy of the store that consists of hard links must stay intact.
                and (self._directory / format_file_name(index.number)).stat().st_nlink == 1
            ):
                return [update_file(self._directory, index, kept, payloads)]
            payloads.update(row for row in self._scan_file(index, b"", END_KEY) if row[0] in kept)
        return [
            update_file(self._directory, FileIndex(self._reserve_number()), {}, chunk)
            for chunk in _split_files(iter(sorted(payloads.items())))
        ]

    def _reserve_number(self) -> int:
        self._next_number += 1
        self.unused_names.add(format_file_name(self._next_number - 1))
        return self._next_number - 1

    def adopt_files(self, directory: Path) -> Move | None:
        """Append staged files, while no move runs. Return None if their keys are not the last."""
        if not (indexes := _read_staged_indexes(directory)):
            return None
        start, stop = indexes[0].get_key(0), indexes[-1].get_last_key() + b"\x00"
        bound, last_index = next(self._scan_indexes(start), (END_KEY, None))
        if (
            bound != END_KEY
            or (last_index and last_index.get_last_key() >= start)
            or next(self._scan_rows(start, stop), None)
            or any(first < stop and start < end for first, end in self.deleted_ranges)
        ):
            return None
        create_directory(self._directory, mode=0o700)
        changes: dict[bytes, bytes | None] = {}
        if last_index:
            changes |= _build_index_changes(END_KEY, last_index, is_deleted=True)
            changes |= _build_index_changes(last_index.get_last_key(), last_index)
        for staged in indexes:
            index = replace(staged, number=self._reserve_number())
            path = directory / format_file_name(staged.number)
            path.rename(self._directory / format_file_name(index.number))
            changes |= _build_index_changes(index.get_last_key(), index)
        sync_directory(self._directory)
        return Move(changes, [], [], stop, is_beyond_files=True)

    def finish_move(self, move: Move) -> None:
        """Call this once `move.index_changes` are written."""
        self._get_index.cache_clear()
        for key, row in move.index_changes.items():
            if key.startswith(_FILE_PREFIX):
                self.unused_names.discard(key.removeprefix(_FILE_PREFIX).decode())
                continue
            first = bisect_left(self._bounds, bound := key.removeprefix(_INDEX_PREFIX))
            stop = first + (self._bounds[first : first + 1] == [bound])
            self._bounds[first:stop] = [bound] if row else []
        self.unused_names.update(move.replaced_names)

    def delete_unused_files(self) -> None:
        """The indexes must be durable."""
        if self.unused_names:
            for name in self.unused_names:
                (self._directory / name).unlink(missing_ok=True)
            sync_directory(self._directory)
            self.unused_names.clear()


def _is_full(index: FileIndex, bound: bytes) -> bool:
    return bound == END_KEY and (
        index.size_bytes >= _FULL_SIZE_BYTES or index.count_payloads() >= _FULL_PAYLOAD_COUNT
    )
