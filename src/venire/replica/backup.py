"""Backups: independent copies of a replica's store, with a checksum for each file."""

import hashlib
import os
import shutil
import tempfile
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Final, Literal

from msgspec import Struct

from venire.errors import VenireError
from venire.files import create_directory, read_json, sync_directory, write_json
from venire.ledger.rocks import RocksStore, StoreError, lock_directory
from venire.replica.config import SNAPSHOT_DIRECTORY_NAME, STORE_DIRECTORY_NAME, ReplicaConfig
from venire.replica.control import connect_to_replica
from venire.replica.messages import SnapshotTaken, TakeSnapshot

MANIFEST_NAME: Final = "backup.json"
_INCOMPLETE_SUFFIX: Final = ".incomplete-backup"
_SNAPSHOT_TIMEOUT_S: Final = 120.0


class BackupError(VenireError):
    """No backup was written, or a backup cannot be restored."""


class _Manifest(Struct, frozen=True, forbid_unknown_fields=True):
    version: Literal[2]
    # The SHA-256 of each file of the store, in hex.
    checksums: dict[str, str]


async def back_up_replica(config: ReplicaConfig, role: str, output_directory: Path) -> None:
    """Create `output_directory` as a consistent copy of the running replica's store."""
    if output_directory.exists():
        raise BackupError(f"output directory {output_directory} already exists")
    async with connect_to_replica(config, role) as peer:
        response = await peer.send_query(TakeSnapshot(), timeout_s=_SNAPSHOT_TIMEOUT_S)
        if not isinstance(response, SnapshotTaken):
            raise BackupError(f"{config.name} took no snapshot; its log has the cause")
        snapshot_directory = config.data_directory / SNAPSHOT_DIRECTORY_NAME
        write_backup(snapshot_directory, output_directory)


def write_backup(snapshot_directory: Path, output_directory: Path) -> None:
    """`output_directory` appears only once it is complete, verified and durable."""
    create_directory(output_directory.parent)
    _delete_incomplete_backups(output_directory.parent)
    staging_directory = output_directory.with_name(output_directory.name + _INCOMPLETE_SUFFIX)
    with lock_directory(staging_directory), ExitStack() as stack:
        stack.callback(shutil.rmtree, staging_directory, ignore_errors=True)
        checksums = _copy_files(snapshot_directory, staging_directory / STORE_DIRECTORY_NAME)
        _verify_blocks(staging_directory / STORE_DIRECTORY_NAME, origin="the replica's store")
        write_json(staging_directory / MANIFEST_NAME, _Manifest(2, checksums))
        staging_directory.rename(output_directory)
    sync_directory(output_directory.parent)


def _delete_incomplete_backups(directory: Path) -> None:
    """Skip those that a running command has locked, and those of other users."""
    for path in directory.glob(f"*{_INCOMPLETE_SUFFIX}"):
        with suppress(StoreError, OSError), lock_directory(path):
            shutil.rmtree(path)


def copy_verified_store(backup_directory: Path, output_directory: Path) -> None:
    """Copy the backup's store, and raise BackupError unless the copy is intact."""
    checksums = _copy_files(backup_directory / STORE_DIRECTORY_NAME, output_directory)
    if not (backup_directory / MANIFEST_NAME).exists():
        # A version 1 backup has only RocksDB's own checksums.
        _verify_blocks(output_directory, origin=f"the backup {backup_directory}")
        return
    expected = read_json(backup_directory / MANIFEST_NAME, _Manifest).checksums
    if names := sorted({name for name, _ in checksums.items() ^ expected.items()}):
        raise BackupError(
            f"the backup {backup_directory} is corrupt: these files are missing, "
            f"unlisted or differ from their checksums: {', '.join(names)}"
        )


def _copy_files(source_directory: Path, output_directory: Path) -> dict[str, str]:
    output_directory.mkdir(mode=0o700, exist_ok=True)
    checksums = {}
    for path in sorted(filter(Path.is_file, source_directory.iterdir())):
        with shutil.copyfile(path, output_directory / path.name).open("rb") as file:
            os.fsync(file.fileno())
            checksums[path.name] = hashlib.file_digest(file, "sha256").hexdigest()
    sync_directory(output_directory)
    return checksums


def _verify_blocks(store_directory: Path, *, origin: str) -> None:
    # rocksdict writes its settings even into a read-only database, so it opens links to the files.
    with tempfile.TemporaryDirectory() as name:
        for path in store_directory.absolute().iterdir():
            (Path(name) / path.name).symlink_to(path)
        try:
            with closing(RocksStore(Path(name), is_read_only=True)) as store:
                for _ in store.verify_checksums():
                    pass
        except StoreError as error:
            cause = str(error.__cause__ or error).replace(name, STORE_DIRECTORY_NAME)
            raise BackupError(f"{origin} is corrupt: {cause}") from error
