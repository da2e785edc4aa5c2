"""Restores a gateway's or signer's data directory from a backup."""

from contextlib import ExitStack, closing
from pathlib import Path

from venire.deploy.errors import DeploymentError
from venire.deploy.ownership import create_service_directory, transfer_to_owner
from venire.files import sync_directory
from venire.ledger.ledger import Ledger
from venire.ledger.rocks import RocksStore, list_store_files, lock_directory, move_store_files
from venire.protocol.policy import decode_genesis
from venire.replica.backup import copy_verified_store, restore_key_set
from venire.replica.config import (
    KEYS_DIRECTORY_NAME,
    RESTORE_DIRECTORY_NAME,
    STORE_DIRECTORY_NAME,
    ReplicaConfig,
)
from venire.replica.recovery import delete_incomplete_restore


def restore_replica(config: ReplicaConfig, backup_directory: Path) -> int:
    """Copy the backup into an empty data directory, and return the backup's last round."""
    source = backup_directory / STORE_DIRECTORY_NAME
    destination = config.data_directory / STORE_DIRECTORY_NAME
    key_directory = config.data_directory / KEYS_DIRECTORY_NAME
    if not (source / "CURRENT").is_file():
        raise DeploymentError(f"{backup_directory} is not a backup: it has no database")
    genesis = decode_genesis(config.genesis_path.read_bytes())
    create_service_directory(config.data_directory, mode=0o700)
    with lock_directory(config.data_directory), ExitStack() as stack:
        # An existing directory may be a volume, which a rename can neither reach nor replace.
        is_existing = _check_destination(destination, config.name)
        copy = (destination if is_existing else config.data_directory) / RESTORE_DIRECTORY_NAME
        delete_incomplete_restore(config.data_directory)
        stack.callback(delete_incomplete_restore, config.data_directory)
        if is_existing:
            transfer_to_owner([destination.resolve()], config.data_directory)
        create_service_directory(copy, mode=0o700)  # The replica can then delete what root leaves.
        copy_verified_store(backup_directory, copy)
        with closing(RocksStore(copy)) as store:
            last_round = Ledger(genesis, store).header.round
            store.sync()
        transfer_to_owner([*copy.rglob("*"), copy], config.data_directory)
        restore_key_set(backup_directory, key_directory)
        if key_directory.exists():
            transfer_to_owner([*key_directory.rglob("*"), key_directory], config.data_directory)
        if is_existing:
            move_store_files(copy, destination, store_directory=destination)
        else:
            copy.rename(destination)
    sync_directory(config.data_directory)
    return last_round


def _check_destination(directory: Path, name: str) -> bool:
    """Raise DeploymentError if `directory` holds a store. Return whether it exists."""
    if not directory.is_dir():
        if directory.is_symlink() or directory.exists():
            raise DeploymentError(f"{directory} is neither a directory nor a link to one")
        return False
    if list_store_files(directory):
        raise DeploymentError(f"{directory} holds a store; stop {name} and move it away first")
    return True
