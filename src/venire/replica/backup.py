"""Backups of a running replica's store, with a checksum for each file.

The command copies the store's files while they change, until few are new. The replica then purges,
and keeps its payload files unchanged while the command copies the rest with the MANIFEST. A
compaction can still replace a table file in that time. The copy then fails to open, and the last
step is repeated. The key set is copied just before, so that it is not ahead of the store.
"""

import errno
import shutil
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, closing, contextmanager
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

from venire.errors import VenireError
from venire.files import (
    create_directory,
    read_json,
    sync_directory,
    write_file_atomically,
    write_json,
)
from venire.ledger.rocks import RocksStore, lock_directory
from venire.ledger.schema import HistoryStart, Tables
from venire.ledger.store_errors import CORRUPTION_MARKER_NAME, StoreError
from venire.replica import backup_files
from venire.replica.backup_files import MANIFEST_NAME, Manifest, StoreCopy, UncheckedFile
from venire.replica.config import KEYS_DIRECTORY_NAME, STORE_DIRECTORY_NAME, ReplicaConfig
from venire.replica.control import connect_to_replica
from venire.replica.keys.database import DATABASE_DIRECTORY_NAME, KeyDatabaseCopy
from venire.replica.keys.store import read_saved_position
from venire.replica.messages import SnapshotTaken, TakeSnapshot

_SNAPSHOT_TIMEOUT_S: Final = 120.0
_MAX_ATTEMPT_COUNT: Final = 5
# After a pass that copied no more than this, the next one fits into a snapshot's duration.
_MAX_LAST_PASS_SIZE_BYTES: Final = 256 * 1024 * 1024


class BackupError(VenireError):
    """No backup was written, or a backup cannot be restored."""


class CorruptCopyError(BackupError):
    """The copy of a store lacks a file, or has a damaged one."""


class BackupReport(NamedTuple):
    size_bytes: int
    copied_size_bytes: int
    damaged_paths: list[Path]  # Of the earlier backup.
    # The store lacks the rounds through this one, although they are not pruned. Otherwise 0.
    checkpoint_round: int
    # The linked files that this backup has not read, the longest unread first.
    unchecked_files: list[UncheckedFile]


async def back_up_replica(
    config: ReplicaConfig,
    role: str,
    output_directory: Path,
    *,
    is_full: bool = False,
    checks_all: bool = True,
) -> BackupReport:
    """Create `output_directory` as a consistent copy of the running replica's store."""
    if output_directory.exists():
        raise BackupError(f"output directory {output_directory} already exists")
    async with connect_to_replica(config, role):
        pass  # Fail before the copying if the replica does not run.
    return await write_backup(
        config.data_directory / STORE_DIRECTORY_NAME,
        output_directory,
        partial(_hold_snapshot, config, role),
        is_full=is_full,
        checks_all=checks_all,
    )


@asynccontextmanager
async def _hold_snapshot(config: ReplicaConfig, role: str) -> AsyncIterator[None]:
    async with connect_to_replica(config, role) as peer:
        response = await peer.send_query(TakeSnapshot(), timeout_s=_SNAPSHOT_TIMEOUT_S)
        if not isinstance(response, SnapshotTaken):
            raise BackupError(f"{config.name} took no snapshot; its log has the cause")
        yield


async def write_backup(
    store_directory: Path,
    output_directory: Path,
    hold_snapshot: Callable[[], AbstractAsyncContextManager[object]],
    *,
    is_full: bool = False,
    checks_all: bool = True,
) -> BackupReport:
    """`output_directory` appears only once it is complete, verified and durable.

    Without `checks_all`, it reads the files that it shares with an earlier backup in rotation,
    unless it finds a damaged one. Its cost then follows what is new, but it can inherit damage
    until a later backup finds that. Use it once the history takes too long to read, or on a file
    system with checksums (journal/incremental-history.md).
    """
    create_directory(output_directory.parent)
    source = str(store_directory.resolve())
    earlier = None if is_full else backup_files.find_latest_backup(output_directory.parent, source)
    directory = backup_files.resume_incomplete_backup(output_directory, source, is_full=is_full)
    with lock_directory(directory), _delete_if_useless(directory):
        copies = [StoreCopy(store_directory, directory, earlier)]
        key_directory = store_directory.with_name(KEYS_DIRECTORY_NAME) / DATABASE_DIRECTORY_NAME
        if key_directory.exists():
            copies.append(StoreCopy(key_directory, directory, earlier, name=KEYS_DIRECTORY_NAME))
        for attempt_count in range(1, _MAX_ATTEMPT_COUNT + 1):
            for item in copies:
                await item.copy_changed_files()
                await item.check_linked_files(checks_all=checks_all)
            if any(item.damaged_paths for item in copies):
                for item in copies:
                    await item.check_linked_files(checks_all=True)
            try:
                manifest, checkpoint_round = await _finish_copies(hold_snapshot, *copies)
                break
            except CorruptCopyError:
                if attempt_count == _MAX_ATTEMPT_COUNT:
                    raise
        write_json(directory / MANIFEST_NAME, manifest)
        directory.rename(output_directory)
    sync_directory(output_directory.parent)
    return BackupReport(
        sum(item.get_size_bytes() for item in copies),
        sum(item.copied_size_bytes for item in copies),
        [path for item in copies for path in item.damaged_paths],
        checkpoint_round,
        sorted(file for item in copies for file in item.list_unchecked_files()),
    )


async def _finish_copies(
    hold_snapshot: Callable[[], AbstractAsyncContextManager[object]],
    copy: StoreCopy,
    key_copy: StoreCopy | None = None,
) -> tuple[Manifest, int]:
    """Return the manifest and `BackupReport.checkpoint_round`."""
    key_checksums, key_position, times_s = {}, 0, {}
    if key_copy:
        key_copy.copy_database_manifest()
        await key_copy.copy_changed_files()
        with (
            _report_corruption(key_copy.directory, origin="the replica's key set"),
            closing(KeyDatabaseCopy(key_copy.directory)) as keys,
        ):
            key_checksums = await key_copy.verify_files(keys)
            key_position = read_saved_position(keys)
        times_s = key_copy.list_verification_times()
    for _ in range(_MAX_ATTEMPT_COUNT):
        if await copy.copy_changed_files() <= _MAX_LAST_PASS_SIZE_BYTES:
            break
    async with hold_snapshot():
        copy.copy_database_manifest()
        await copy.copy_changed_files()
    with _open_copy(copy.directory, origin="the replica's store") as store:
        checksums, tables = await copy.verify_files(store), Tables(store)
        start, change = tables.history_start.get(0) or HistoryStart(), tables.get_policy_change()
    if key_position < start.log_position:
        raise CorruptCopyError(
            f"the replica's key set ends at {key_position=}, "
            f"but its rounds start after log position {start.log_position}"
        )
    is_pruned = change is not None and start.log_position <= change.policy.pruned_position
    times_s |= copy.list_verification_times()
    return Manifest(3, checksums, key_checksums, times_s), 0 if is_pruned else start.round


@contextmanager
def _delete_if_useless(directory: Path) -> Iterator[None]:
    """After any other failure, the next backup resumes from `directory`."""
    try:
        yield
    except (CorruptCopyError, OSError) as error:
        if isinstance(error, CorruptCopyError) or error.errno == errno.ENOSPC:
            shutil.rmtree(directory, ignore_errors=True)
        raise


@contextmanager
def _report_corruption(directory: Path, *, origin: str) -> Iterator[None]:
    try:
        yield
    except StoreError as error:
        cause = str(error.__cause__ or error).replace(str(directory), STORE_DIRECTORY_NAME)
        raise CorruptCopyError(f"{origin} is corrupt: {cause}") from error


@contextmanager
def _open_copy(directory: Path, *, origin: str) -> Iterator[RocksStore]:
    with (
        _report_corruption(directory, origin=origin),
        closing(RocksStore(directory, is_read_only=True)) as store,
    ):
        yield store


def restore_key_set(backup_directory: Path, output_directory: Path) -> None:
    """Replace the key set in `output_directory` with the backup's, if that has one."""
    manifest_path = backup_directory / MANIFEST_NAME
    if not (
        manifest_path.exists() and (expected := read_json(manifest_path, Manifest).key_checksums)
    ):
        return
    with lock_directory(output_directory):
        # After an interruption, the key set opens as corrupt.
        write_file_atomically(marker_path := output_directory / CORRUPTION_MARKER_NAME, b"")
        shutil.rmtree(directory := output_directory / DATABASE_DIRECTORY_NAME, ignore_errors=True)
        checksums = backup_files.copy_directory(backup_directory / KEYS_DIRECTORY_NAME, directory)
        _reject_files(backup_directory, {name for name, _ in checksums.items() ^ expected.items()})
        marker_path.unlink()
        sync_directory(output_directory)


def copy_verified_store(backup_directory: Path, output_directory: Path) -> None:
    """Copy the backup's store, and raise BackupError unless the copy is intact."""
    checksums = backup_files.copy_directory(
        backup_directory / STORE_DIRECTORY_NAME, output_directory
    )
    if (backup_directory / MANIFEST_NAME).exists():
        expected = read_json(backup_directory / MANIFEST_NAME, Manifest).checksums
        names = {name for name, _ in checksums.items() ^ expected.items()}
    else:
        # A version 1 backup has only RocksDB's own checksums, and its MANIFEST may be truncated.
        with _open_copy(output_directory, origin=f"the backup {backup_directory}") as store:
            listed_names = set(store.verify_files(list(store.list_file_sizes())))
        names = listed_names ^ backup_files.list_data_files(output_directory).keys()
    _reject_files(backup_directory, names)


def _reject_files(backup_directory: Path, names: set[str]) -> None:
    if names:
        raise CorruptCopyError(
            f"the backup {backup_directory} is corrupt: these files are missing, "
            f"unlisted or differ from their checksums: {', '.join(sorted(names))}"
        )
