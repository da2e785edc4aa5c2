"""Deletes the counters of writers that no client uses any more."""

import asyncio
from typing import Final

from venire.log.backend import Backend
from venire.log.messages import MAX_WRITER_IDLE_TIME_S

COLLECTION_INTERVAL_S: Final = 6 * MAX_WRITER_IDLE_TIME_S


async def collect_writers(backend: Backend) -> None:
    previous_counters: dict[bytes, int] = {}
    while True:
        counters = await backend.read_writer_counters()
        idle_ids = [key for key, value in counters.items() if previous_counters.get(key) == value]
        await backend.delete_writers(idle_ids)
        previous_counters = counters
        await asyncio.sleep(COLLECTION_INTERVAL_S)
