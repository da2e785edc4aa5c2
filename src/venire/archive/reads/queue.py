"""Serves the gateways' reads in rotation by tenant, in slices between the rounds."""

import asyncio
import time
from functools import partial
from typing import Final

from venire.archive.reads.barriers import LedgerReads
from venire.feed.calls import Caller, Cancel, Read
from venire.feed.read_rotation import ReadRotation

# Per iteration of the loop, which also does all the work that the rounds have waiting.
_MIN_SLICE_DURATION_S: Final = 0.0005
# An iteration of a saturated loop applies many rounds, so the slice after it gets this share.
_SLICE_SHARE: Final = 0.15
_MAX_SLICE_DURATION_S: Final = 0.05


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
        duration_s = 0.0
        while True:
            await self._read_event.wait()
            end_time_s = time.monotonic() + max(duration_s, _MIN_SLICE_DURATION_S)
            while self._rotation and time.monotonic() < end_time_s:
                self._rotation.serve_next_read()
            if self._rotation:
                start_time_s = time.monotonic()
                await asyncio.sleep(0)
                duration_s = _SLICE_SHARE * (time.monotonic() - start_time_s)
                duration_s = min(duration_s, _MAX_SLICE_DURATION_S)
            else:
                duration_s = 0.0
                self._read_event.clear()
