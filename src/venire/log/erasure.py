"""Periodic removal of trimmed records from a member's files."""

import asyncio
import logging
import random
import time
from typing import Final

from venire.log.backend import Backend
from venire.log.config import LogMemberConfig

logger = logging.getLogger(__name__)

_STAMP_NAME: Final = "last-erasure"


async def erase_periodically(config: LogMemberConfig, backend: Backend) -> None:
    """The time of the last erasure is stored, so that restarts do not postpone the next one."""
    stamp_path = config.state_directory / _STAMP_NAME
    if not stamp_path.exists():
        stamp_path.touch()
    elapsed_s = abs(time.time() - stamp_path.stat().st_mtime)
    while True:
        # An erasure blocks its member briefly, so the members take different times.
        await asyncio.sleep(config.erasure_interval_s * random.uniform(0.75, 1) - elapsed_s)
        await backend.erase_trimmed_records()
        stamp_path.touch()
        elapsed_s = 0.0
        logger.info("erased the trimmed records")
