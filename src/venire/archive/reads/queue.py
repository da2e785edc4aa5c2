"""Serves the gateways' reads in rotation by tenant, within a share of the loop."""

import asyncio
import time
from functools import partial
from typing import Final

from venire.archive.reads.barriers import LedgerReads
from venire.cpu_budget import CpuBudget
from venire.feed.calls import Caller, Cancel, Read
from venire.feed.read_rotation import ReadRotation

# Reads compete only with the rounds here, each of which waits for one slice at most.
_ELASTIC_SHARES: Final = 0.4, 0.9


class ReadQueue:
    def __init__(self, reads: LedgerReads) -> None:
        self._reads = reads
        self._rotation = ReadRotation(partial(reads.start_read, is_appended=False))
        self._read_event = asyncio.Event()

    def add_read(self, caller: Caller, read: Read) -> None:
        self._rotation.add_read(caller, read)
        self._read_event.set()

    def cancel_read(self, caller: Caller, cancel: Cancel) -> None:
        self._rotation.remove_read(caller, cancel)
        self._reads.cancel_read(caller, cancel)

    async def run(self) -> None:
        budget = CpuBudget(elastic_shares=_ELASTIC_SHARES)
        while True:
            await self._read_event.wait()
            async with budget.acquire_slice(is_busy=True, is_elastic=True) as end_time_s:
                while self._rotation and time.monotonic() < end_time_s:
                    self._rotation.serve_next_read()
            if not self._rotation:
                self._read_event.clear()
