"""Backups of a running replica's store, with a checksum for each file.

The command copies the store's files while they change, until few are new. The replica then purges,
and keeps its payload files unchanged while the command copies the rest with the MANIFEST. A
compaction can still replace a table file in that time. The copy then fails to open, and the last
step is repeated.
"""

import errno
import shutil
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import AbstractAsyncContextManager, asynccontextmanager, closing, contextmanager
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

from venire.errors import VenireError
from venire.files import create_directory, read_json, sync_directory, write_json
from venire.ledger.rocks import RocksStore, lock_directory
from venire.ledger.schema import Tables
from venire.ledger.store_errors import StoreError
from venire.replica import backup_files
from venire.replica.backup_files import MANIFEST_NAME, Manifest, StoreCopy
from venire.replica.config import STORE_DIRECTORY_NAME, ReplicaConfig
from venire.replica.control import connect_to_replica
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
    # The store has dropped the rounds through this one, or started from it. Otherwise 0.
    checkpoint_round: int


async def back_up_replica(
    config: ReplicaConfig,
    role: str,
    output_directory: Path,
    *,
    is_full: bool = False,
    checks_linked_files: bool = True,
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
        checks_linked_files=checks_linked_files,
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
    checks_linked_files: bool = True,
) -> BackupReport:
    """`output_directory` appears only once it is complete, verified and durable.

    Without `checks_linked_files` it reads only what is new, but can inherit an earlier backup's
    damage. That suits a file system with checksums of its own (journal/incremental-history.md).
    """
    create_directory(output_directory.parent)
    source = str(store_directory.resolve())
    earlier = None if is_full else backup_files.find_latest_backup(output_directory.parent, source)
    directory = backup_files.resume_incomplete_backup(output_directory, source, is_full=is_full)
    with lock_directory(directory), _delete_if_useless(directory):
        copy = StoreCopy(store_directory, directory, earlier)
        for attempt_count in range(1, _MAX_ATTEMPT_COUNT + 1):
            await copy.copy_changed_files()
            if checks_linked_files:
                await copy.check_linked_files()
            for _ in range(_MAX_ATTEMPT_COUNT):
                if await copy.copy_changed_files() <= _MAX_LAST_PASS_SIZE_BYTES:
                    break
            async with hold_snapshot():
                copy.copy_database_manifest()
                await copy.copy_changed_files()
            try:
                with _open_copy(copy.directory, origin="the replica's store") as store:
                    manifest = await copy.verify_files(store)
                    start = Tables(store).history_start.get(0)
                break
            except CorruptCopyError:
                if attempt_count == _MAX_ATTEMPT_COUNT:
                    raise
        write_json(directory / MANIFEST_NAME, manifest)
        directory.rename(output_directory)
    sync_directory(output_directory.parent)
    return BackupReport(
        copy.get_size_bytes(),
        copy.copied_size_bytes,
        copy.damaged_paths,
        start.round if start else 0,
    )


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
def _open_copy(directory: Path, *, origin: str) -> Iterator[RocksStore]:
    try:
        with closing(RocksStore(directory, is_read_only=True)) as store:
            yield store
    except StoreError as error:
        cause = str(error.__cause__ or error).replace(str(directory), STORE_DIRECTORY_NAME)
        raise CorruptCopyError(f"{origin} is corrupt: {cause}") from error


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
    if names:
        raise CorruptCopyError(
            f"the backup {backup_directory} is corrupt: these files are missing, "
            f"unlisted or differ from their checksums: {', '.join(sorted(names))}"
        )
