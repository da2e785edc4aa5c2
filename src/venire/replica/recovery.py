"""Restarts a replica whose store has failed, and replaces a corrupt store with an empty one."""

import errno
import logging
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Final, NoReturn

from venire.clock import block_thread
from venire.errors import VenireError
from venire.files import sync_directory
from venire.ledger.ledger import Ledger
from venire.ledger.rocks import RocksStore, delete_store_files, lock_directory, move_store_files
from venire.ledger.store_errors import CorruptStoreError
from venire.protocol.policy import Genesis
from venire.replica.checkpoints.backfill import adopt_backfilled_store
from venire.replica.config import KEYS_DIRECTORY_NAME, RESTORE_DIRECTORY_NAME, STORE_DIRECTORY_NAME

logger = logging.getLogger(__name__)

_QUARANTINE_PREFIX: Final = "corrupt-store-"
_CHILD_EXIT_TIMEOUT_S: Final = 10.0
# One table file. With less, a restart would only fail again.
_MIN_FREE_SIZE_BYTES: Final = 16 * 1024 * 1024


class RestartRequiredError(VenireError):
    """The replica ends, and starts again by itself."""


def open_ledger(
    genesis: Genesis, data_directory: Path, *, has_outcome_index: bool = True
) -> tuple[RocksStore, Ledger]:
    """A corrupt store is only moved aside, because no peer may have its data."""
    with lock_directory(data_directory):  # The store has no lock while it is moved.
        delete_incomplete_restore(data_directory)
        adopt_backfilled_store(data_directory / STORE_DIRECTORY_NAME)
        load_ledger = partial(Ledger, genesis, has_outcome_index=has_outcome_index)
        return _open_or_replace_store(load_ledger, data_directory)


def _open_or_replace_store(
    load_ledger: Callable[[RocksStore], Ledger], data_directory: Path
) -> tuple[RocksStore, Ledger]:
    directory, store = data_directory / STORE_DIRECTORY_NAME, None
    try:
        store = RocksStore(directory)
        return store, load_ledger(store)
    except CorruptStoreError as error:
        if store is not None:
            store.close()
        # A store on its own volume cannot be renamed, and its successor must be on that volume.
        has_own_volume = directory.is_symlink() or directory.is_mount()
        parent = directory if has_own_volume else data_directory
        quarantine = tempfile.mkdtemp(prefix=_QUARANTINE_PREFIX, dir=parent)
        logger.error("recovering from peers", extra={"error": error, "quarantine": quarantine})
    if has_own_volume:
        move_store_files(directory, Path(quarantine), store_directory=directory)
    else:
        _rename_corrupt_store(directory, Path(quarantine))
    sync_directory(parent)
    store = RocksStore(directory)
    return store, load_ledger(store)


def _rename_corrupt_store(directory: Path, quarantine: Path) -> None:
    try:
        directory.replace(quarantine)
    except OSError as error:
        if error.errno != errno.EBUSY:
            raise
        # `is_mount` does not recognize a bind mount within one file system.
        quarantine.rmdir()
        quarantine = Path(tempfile.mkdtemp(prefix=_QUARANTINE_PREFIX, dir=directory))
        logger.warning("the store is a mount point", extra={"quarantine": str(quarantine)})
        move_store_files(directory, quarantine, store_directory=directory)


def delete_incomplete_restore(data_directory: Path) -> None:
    """Erasure would not reach that copy. The caller holds the lock of `data_directory`."""
    for parent in (data_directory, data_directory / STORE_DIRECTORY_NAME):
        with suppress(FileNotFoundError):
            shutil.rmtree(parent / RESTORE_DIRECTORY_NAME)


def list_quarantined_stores(data_directory: Path) -> list[Path]:
    parents = data_directory, data_directory / STORE_DIRECTORY_NAME
    return [path for parent in parents for path in parent.glob(f"{_QUARANTINE_PREFIX}*")]


def list_stores(data_directory: Path) -> list[Path]:
    """Return none if a signer has used `data_directory`, because they may be its own."""
    if any(data_directory.glob("*.headers-v1")):
        return []
    paths = [
        data_directory / name
        for name in (STORE_DIRECTORY_NAME, RESTORE_DIRECTORY_NAME, KEYS_DIRECTORY_NAME)
    ]
    return [*list_quarantined_stores(data_directory), *filter(Path.exists, paths)]


def delete_store(directory: Path) -> None:
    """Raise StoreError if a process has it open."""
    with lock_directory(directory):
        with suppress(FileNotFoundError):
            shutil.rmtree(directory / RESTORE_DIRECTORY_NAME)
        if directory.is_symlink():  # Its target may be a volume with other files.
            delete_store_files(directory)
            directory.unlink()
            return
        try:
            directory.rmdir()
        except OSError as error:
            if error.errno == errno.EBUSY:  # A mount point, even one that `is_mount` misses.
                delete_store_files(directory)
            else:
                shutil.rmtree(directory)


def has_free_space(data_directory: Path) -> bool:
    return shutil.disk_usage(data_directory).free >= _MIN_FREE_SIZE_BYTES


def restart_process() -> NoReturn:
    """Run this process's command again under the same PID, so that no stale state survives."""
    # A child exits, and releases its ports, when its socket to this process closes.
    with Path(os.devnull).open("rb") as null_file:
        for descriptor in [int(path.name) for path in Path("/dev/fd").iterdir()]:
            with suppress(OSError):
                if descriptor != null_file.fileno() and not os.get_inheritable(descriptor):
                    os.dup2(null_file.fileno(), descriptor, inheritable=False)
    deadline_s = time.monotonic() + _CHILD_EXIT_TIMEOUT_S
    with suppress(ChildProcessError):
        while time.monotonic() < deadline_s:
            os.waitpid(-1, os.WNOHANG)
            block_thread(0.01)
    os.execv(sys.executable, [sys.executable, *sys.orig_argv[1:]])
