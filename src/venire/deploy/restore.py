"""Restores a gateway's or signer's data directory from a backup."""

from contextlib import ExitStack, closing
from pathlib import Path

from venire.deploy.errors import DeploymentError
from venire.deploy.ownership import create_service_directory, transfer_to_owner
from venire.files import sync_directory
from venire.ledger.ledger import Ledger
from venire.ledger.rocks import RocksStore, lock_directory
from venire.protocol.policy import decode_genesis
from venire.replica.backup import copy_verified_store
from venire.replica.config import RESTORE_DIRECTORY_NAME, STORE_DIRECTORY_NAME, ReplicaConfig
from venire.replica.recovery import delete_incomplete_restore


def restore_replica(config: ReplicaConfig, backup_directory: Path) -> int:
    """Copy the backup into an empty data directory, and return the backup's last round."""
    source = backup_directory / STORE_DIRECTORY_NAME
    destination = config.data_directory / STORE_DIRECTORY_NAME
    if not (source / "CURRENT").is_file():
        raise DeploymentError(f"{backup_directory} is not a backup: it has no database")
    if destination.exists():
        raise DeploymentError(f"{destination} exists; stop {config.name} and move it away first")
    genesis = decode_genesis(config.genesis_path.read_bytes())
    create_service_directory(config.data_directory, mode=0o700)
    copy = config.data_directory / RESTORE_DIRECTORY_NAME
    with lock_directory(config.data_directory), ExitStack() as stack:
        delete_incomplete_restore(config.data_directory)
        stack.callback(delete_incomplete_restore, config.data_directory)
        create_service_directory(copy, mode=0o700)  # The replica can then delete what root leaves.
        copy_verified_store(backup_directory, copy)
        with closing(RocksStore(copy)) as store:
            last_round = Ledger(genesis, store).header.round
            store.sync()
        transfer_to_owner([*copy.rglob("*"), copy], config.data_directory)
        copy.rename(destination)
    sync_directory(config.data_directory)
    return last_round
