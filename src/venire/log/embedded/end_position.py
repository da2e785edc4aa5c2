"""Detects a database file that alone was replaced with an older copy, or that lost its WAL."""

import asyncio
import logging
from typing import Final

from venire.files import write_file_atomically
from venire.log.config import LogMemberConfig
from venire.log.embedded.store import LogStore
from venire.log.rollback import COUNTER_INTERVAL_S

logger = logging.getLogger(__name__)

_FILE_NAME: Final = "log-end-position"


def read_end_position(config: LogMemberConfig) -> int:
    """Return a position that the database has reached."""
    path = config.state_directory / _FILE_NAME
    return int.from_bytes(path.read_bytes()) if path.exists() else 0


def write_end_position(config: LogMemberConfig, position: int) -> None:
    try:
        write_file_atomically(config.state_directory / _FILE_NAME, position.to_bytes(8))
    except OSError as error:
        logger.warning("cannot record the end position", extra={"error": error})


async def record_end_positions(config: LogMemberConfig, store: LogStore) -> None:
    while True:
        await asyncio.to_thread(write_end_position, config, store.end_position)
        await asyncio.sleep(COUNTER_INTERVAL_S)
