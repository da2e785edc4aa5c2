"""The files of a backup, which are copied from a store or linked to those of an earlier backup.

A complete copy gets the modification time of its source. Equal sizes and times show that a file has
not changed since then.
"""

import asyncio
import hashlib
import os
import shutil
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import islice
from pathlib import Path
from typing import Final, Literal, NamedTuple, Protocol, TypeAlias

from msgspec import Struct

from venire.files import (
    InvalidFileError,
    create_directory,
    read_json,
    sync_directory,
    write_file_atomically,
)
from venire.ledger import payload_table
from venire.ledger.rocks import lock_directory
from venire.ledger.store_errors import CorruptStoreError, StoreError
from venire.replica.config import STORE_DIRECTORY_NAME

# A file's size, and its modification time in nanoseconds.
FileVersion: TypeAlias = tuple[int, int]

MANIFEST_NAME: Final = "backup.json"
_INCOMPLETE_SUFFIX: Final = ".incomplete-backup"
# This file holds the path of the store that was copied.
_SOURCE_NAME: Final = "source"
_CURRENT_NAME: Final = "CURRENT"
# Hashing releases the GIL, and one thread does about 1 GB a second.
_CHECKSUM_THREAD_COUNT: Final = 4
# A rotating check reads this many bytes of the linked files, and this many more per copied byte.
_MIN_CHECKED_SIZE_BYTES: Final = 256 * 1024 * 1024
_CHECKED_BYTES_PER_COPIED_BYTE: Final = 4


class Manifest(Struct, frozen=True, forbid_unknown_fields=True):
    version: Literal[2, 3]
    # By relative path, the SHA-256 of each file of the store, in hex.
    checksums: dict[str, str]
    # From version 3, the same for the key set, which a pruned store cannot rebuild.
    key_checksums: dict[str, str] = {}
    # From version 3, by checksum: the Unix time at which a backup last read that data file.
    verification_times_s: dict[str, float] = {}


class EarlierBackup(NamedTuple):
    directory: Path
    manifest: Manifest


class UncheckedFile(NamedTuple):
    verification_time_s: float
    name: str
    size_bytes: int


def _has_source(backup_directory: Path, source: str) -> bool:
    with suppress(OSError):
        return (backup_directory / _SOURCE_NAME).read_bytes() == os.fsencode(source)
    return False


def find_latest_backup(parent_directory: Path, source: str) -> EarlierBackup | None:
    paths = [
        path / MANIFEST_NAME
        for path in parent_directory.iterdir()
        if path.suffix != _INCOMPLETE_SUFFIX and _has_source(path, source)
    ]
    for path in sorted(filter(Path.exists, paths), key=os.path.getmtime, reverse=True):
        with suppress(InvalidFileError):
            return EarlierBackup(path.parent, read_json(path, Manifest))
    return None


def resume_incomplete_backup(output_directory: Path, source: str, *, is_full: bool) -> Path:
    """Return the directory to fill. Delete the other incomplete backups beside it.

    Those that a running command has locked remain, and so do those of other users.
    """
    directory = output_directory.with_name(output_directory.name + _INCOMPLETE_SUFFIX)
    paths = list(directory.parent.glob(f"*{_INCOMPLETE_SUFFIX}"))
    for path in sorted(paths, key=directory.__ne__):
        with suppress(StoreError, OSError), lock_directory(path):
            if not _has_source(path, source) or (path != directory and directory.exists()):
                shutil.rmtree(path)
                continue
            for file_path in filter(Path.is_file, list(path.rglob("*"))) if is_full else ():
                if file_path.stat().st_nlink > 1:
                    file_path.unlink()
            path.rename(directory)
    with lock_directory(directory):
        write_file_atomically(directory / _SOURCE_NAME, os.fsencode(source))
    return directory


def list_data_files(store_directory: Path) -> dict[str, FileVersion]:
    """List the table and payload files by relative path, while a replica may replace some."""
    versions = {}
    for prefix, suffix in (("", ".sst"), (f"{payload_table.DIRECTORY_NAME}/", "")):
        if (store_directory / prefix).exists():
            for entry in os.scandir(store_directory / prefix):
                if entry.name.endswith(suffix):
                    with suppress(FileNotFoundError):
                        status = entry.stat()
                        versions[prefix + entry.name] = status.st_size, status.st_mtime_ns
    return versions


def _sync_file(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())


def _copy_file(source_path: Path, output_path: Path) -> None:
    _sync_file(shutil.copyfile(source_path, output_path))


def _compute_checksum(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def copy_directory(source_directory: Path, output_directory: Path) -> dict[str, str]:
    """Durably copy a store that does not change, and return the checksums of the copy."""
    checksums = {}
    for name in ("", payload_table.DIRECTORY_NAME):
        if (source_directory / name).exists():
            (output_directory / name).mkdir(mode=0o700, exist_ok=True)
            for path in filter(Path.is_file, (source_directory / name).iterdir()):
                _copy_file(path, output_path := output_directory / name / path.name)
                checksums[str(Path(name, path.name))] = _compute_checksum(output_path)
            sync_directory(output_directory / name)
    return checksums


class DatabaseFiles(Protocol):
    def list_file_sizes(self) -> dict[str, int]: ...

    def verify_files(self, relative_paths: Sequence[str], /) -> Iterator[str]: ...


class StoreCopy:
    def __init__(
        self,
        source_directory: Path,
        backup_directory: Path,
        earlier: EarlierBackup | None,
        *,
        name: str = STORE_DIRECTORY_NAME,
    ) -> None:
        """`name` is that of the copy's directory: STORE_DIRECTORY_NAME or KEYS_DIRECTORY_NAME."""
        self._source_directory, self.directory = source_directory, backup_directory / name
        self._directories = [self.directory]
        earlier_directory, manifest = earlier or (backup_directory, Manifest(3, {}))
        self._earlier_checksums = manifest.key_checksums
        self._earlier_times_s = manifest.verification_times_s
        if name == STORE_DIRECTORY_NAME:
            self._directories.append(self.directory / payload_table.DIRECTORY_NAME)
            self._earlier_checksums = manifest.checksums
        for directory in self._directories:
            create_directory(directory, mode=0o700)
        self._earlier_directory = earlier_directory / name
        self._earlier_versions = list_data_files(self._earlier_directory) if earlier else {}
        self._versions = list_data_files(self.directory)
        # Those of the files in `_versions` whose content has been verified.
        self._checksums: dict[str, str] = {}
        for name in self._versions.keys() & self._earlier_versions.keys():
            if (self.directory / name).samefile(self._earlier_directory / name):
                self._delete_file(name)  # A new link gets its checksum.
        self._unchecked_names: set[str] = set()  # Of linked files.
        self.copied_size_bytes = self._checked_size_bytes = 0
        self.damaged_paths: list[Path] = []

    def get_size_bytes(self) -> int:
        return sum(size_bytes for size_bytes, _ in self._versions.values())

    def _delete_file(self, name: str) -> None:
        (self.directory / name).unlink(missing_ok=True)
        self._versions.pop(name, None)
        self._checksums.pop(name, None)
        self._unchecked_names.discard(name)

    async def copy_changed_files(self) -> int:
        """Return the number of bytes that were copied."""
        start_size_bytes = self.copied_size_bytes
        changed = list_data_files(self._source_directory).items() - self._versions.items()
        # A compaction replaces the newest table files first.
        for name, version in sorted(changed, key=lambda item: -item[1][1]):
            self._delete_file(name)
            if not self._link_earlier_file(name, version):
                try:
                    _copy_file(self._source_directory / name, self.directory / name)
                except FileNotFoundError:
                    continue
                os.utime(self.directory / name, ns=(version[1], version[1]))
                self.copied_size_bytes += version[0]
                await asyncio.sleep(0)  # An interrupt cancels the task here.
            self._versions[name] = version
        return self.copied_size_bytes - start_size_bytes

    def _link_earlier_file(self, name: str, version: FileVersion) -> bool:
        if name in self._earlier_checksums and self._earlier_versions.get(name) == version:
            with suppress(OSError):  # Some file systems have no hard links.
                os.link(self._earlier_directory / name, self.directory / name)
                self._checksums[name] = self._earlier_checksums[name]
                self._unchecked_names.add(name)
                return True
        return False

    def list_unchecked_files(self) -> list[UncheckedFile]:
        """Return the linked files that this backup has not read, the longest unread first."""
        return sorted(
            UncheckedFile(
                self._earlier_times_s.get(self._checksums[name], 0.0), name, self._versions[name][0]
            )
            for name in self._unchecked_names
        )

    def list_verification_times(self) -> dict[str, float]:
        """Return this copy's part of `Manifest.verification_times_s`."""
        return dict.fromkeys(self._checksums.values(), time.time()) | {
            self._checksums[item.name]: item.verification_time_s
            for item in reversed(self.list_unchecked_files())
        }

    def _select_due_files(self) -> Iterator[str]:
        max_size_bytes = (
            _MIN_CHECKED_SIZE_BYTES + _CHECKED_BYTES_PER_COPIED_BYTE * self.copied_size_bytes
        )
        for item in self.list_unchecked_files():
            if self._checked_size_bytes >= max_size_bytes:
                return
            self._checked_size_bytes += item.size_bytes
            yield item.name

    async def check_linked_files(self, *, checks_all: bool) -> None:
        """Drop the linked files that are damaged, so that the next pass copies them.

        Without `checks_all`, read only the longest unread ones.
        """

        def is_intact(name: str) -> bool:
            with suppress(OSError):
                return _compute_checksum(self.directory / name) == self._earlier_checksums[name]
            return False

        loop = asyncio.get_running_loop()
        due_names = iter(sorted(self._unchecked_names)) if checks_all else self._select_due_files()
        with ThreadPoolExecutor(_CHECKSUM_THREAD_COUNT) as executor:
            while names := list(islice(due_names, 16 * _CHECKSUM_THREAD_COUNT)):
                futures = [loop.run_in_executor(executor, is_intact, name) for name in names]
                for name, result in zip(names, await asyncio.gather(*futures), strict=True):
                    self._unchecked_names.remove(name)
                    if not result:
                        self.damaged_paths.append(self._earlier_directory / name)
                        del self._earlier_checksums[name]
                        self._delete_file(name)

    def copy_database_manifest(self) -> None:
        """RocksDB only appends to its MANIFEST, and ignores an incomplete last record."""
        for path in [*self.directory.glob("MANIFEST-*"), self.directory / _CURRENT_NAME]:
            path.unlink(missing_ok=True)
        _copy_file(self._source_directory / _CURRENT_NAME, self.directory / _CURRENT_NAME)
        name = Path((self.directory / _CURRENT_NAME).read_text(errors="replace").strip()).name
        with suppress(FileNotFoundError):  # A new one has just replaced it.
            _copy_file(self._source_directory / name, self.directory / name)

    async def verify_files(self, store: DatabaseFiles) -> dict[str, str]:
        """Delete the files that `store`, the opened copy, does not use, and read the new ones.

        Return the checksum of each file.
        """
        sizes_bytes = store.list_file_sizes()
        for name in self._versions.keys() - sizes_bytes.keys():
            self._delete_file(name)
        for name, size_bytes in sizes_bytes.items():
            if name not in self._versions or self._versions[name][0] < size_bytes:
                raise CorruptStoreError(f"{name} is missing or shorter than {size_bytes=}")
        for name in store.verify_files(sorted(sizes_bytes.keys() - self._checksums.keys())):
            self._checksums[name] = _compute_checksum(self.directory / name)
            await asyncio.sleep(0)
        for directory in reversed(self._directories):
            sync_directory(directory)
        checksums = {}
        for path in self.directory.iterdir():
            if path.suffix != ".sst" and path.is_file():
                # rocksdict writes its settings even into a read-only database, without an fsync.
                _sync_file(path)
                checksums[path.name] = _compute_checksum(path)
        return checksums | self._checksums
