"""Detection of a data directory that was emptied or replaced with an older copy.

A counter in the data and state directories advances at each start, and also while an etcd member
runs and stops. It cannot reveal a restore of both, against which only other members protect.
"""

import asyncio
import enum
import fcntl
import logging
import os
import secrets
import struct
import time
from typing import Final

from venire.files import create_directory, write_file_atomically
from venire.log.config import LogMemberConfig
from venire.log.interface import LogError

logger = logging.getLogger(__name__)

FORMAT_VERSION: Final = 1
COUNTER_INTERVAL_S: Final = 1.0
LOCK_FILE_NAME: Final = "log-lock"
# The processes of the previous run may take this long to exit.
_LOCK_TIMEOUT_S: Final = 10.0
# Format version, ID of the database, counter. It fits one sector, so a write is atomic.
_STAMP: Final = struct.Struct(">BQQ")


class DataState(enum.Enum):
    NEW = "has never been used by this member"
    CURRENT = "is current"
    EMPTY = "has lost its database"
    OUTDATED = "is older than the member's last run"
    UNUSABLE = "is damaged, lacks acknowledged writes, or belongs to a removed member"
    UNVERIFIED = "cannot be verified, because the state directory was lost"


class RollbackDetector:
    """Locks the state directory until this process and its successors have exited."""

    def __init__(self, config: LogMemberConfig, *, database_name: str) -> None:
        self.database_path = config.data_directory / database_name
        # The data directory's stamp is written first, so a crash never leaves it behind the other.
        self._stamp_paths = (
            self.database_path.with_name("stamp"),
            config.state_directory / "log-stamp",
        )
        self._stamp_descriptors: list[int] = []
        for directory in (config.data_directory, self.database_path.parent, config.state_directory):
            create_directory(directory, mode=0o700)
        _acquire_lock(config)

    def get_state(self) -> DataState:
        data_stamp, expected_stamp = self._read_stamp(0), self._read_stamp(1)
        if not self.database_path.exists():
            return DataState.EMPTY if self._stamp_paths[1].exists() else DataState.NEW
        if expected_stamp is None:
            return DataState.UNVERIFIED
        if data_stamp is None or data_stamp[0] != expected_stamp[0] or data_stamp < expected_stamp:
            return DataState.OUTDATED
        return DataState.CURRENT

    def mark_current(self) -> None:
        """Record that the data directory is current, which outdates every existing copy."""
        if self.get_state() is not DataState.CURRENT:
            stamp = _STAMP.pack(FORMAT_VERSION, secrets.randbits(64), 0)
            for path in self._stamp_paths:
                write_file_atomically(path, stamp)
        # Writing through descriptors cannot update a copy that replaces the directory later.
        self._stamp_descriptors = [os.open(path, os.O_RDWR) for path in self._stamp_paths]
        self._advance_counter()

    async def run_counter(self) -> None:
        """Advance the counter periodically, and a last time on cancellation."""
        update: asyncio.Future[None] | None = None
        try:
            while True:
                await asyncio.sleep(COUNTER_INTERVAL_S)
                update = asyncio.get_running_loop().run_in_executor(None, self._advance_counter)
                await asyncio.shield(update)
        finally:
            if update is not None:
                await update
            self._advance_counter()

    def _advance_counter(self) -> None:
        try:
            content = os.pread(self._stamp_descriptors[0], _STAMP.size, 0)
            version, database_id, counter = _STAMP.unpack(content)
            for descriptor in self._stamp_descriptors:
                os.pwrite(descriptor, _STAMP.pack(version, database_id, counter + 1), 0)
                os.fsync(descriptor)
        except OSError as error:
            logger.warning("cannot advance the rollback counter", extra={"error": error})

    def _read_stamp(self, index: int) -> tuple[int, int] | None:
        path = self._stamp_paths[index]
        try:
            version, database_id, counter = _STAMP.unpack(path.read_bytes())
        except (FileNotFoundError, struct.error):
            return None
        if version != FORMAT_VERSION:
            raise LogError(f"{path} has format {version=}, expected {FORMAT_VERSION}")
        return database_id, counter


def _acquire_lock(config: LogMemberConfig) -> None:
    descriptor = os.open(config.state_directory / LOCK_FILE_NAME, os.O_CREAT | os.O_RDWR, 0o600)
    os.set_inheritable(descriptor, True)
    deadline_s = time.monotonic() + _LOCK_TIMEOUT_S
    while True:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            return
        except BlockingIOError:
            if time.monotonic() > deadline_s:
                raise LogError(f"another log member is using {config.state_directory}") from None
            time.sleep(0.02)
