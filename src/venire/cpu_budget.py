"""Bounds the share of an event loop that reads and other deferrable work can use."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Final

# The share of the loop and the duration of one slice, with and without requests in execution.
_BUSY_LIMITS: Final = 0.15, 0.001
_IDLE_LIMITS: Final = 0.7, 0.005
# An elastic slice that starts on time shows that the loop and its core have room, so the next one
# gets a larger share. The share returns to its minimum if about a third of them are late.
_MIN_ELASTIC_SHARE: Final = _BUSY_LIMITS[0]
_MAX_ELASTIC_SHARE: Final = 0.6
_MAX_LATENESS_S: Final = 0.002
_SHARE_INCREMENT: Final = 0.01
_SHARE_DECREASE_FACTOR: Final = 0.85


class CpuBudget:
    """Runs blocks of synchronous work in arrival order, with a proportional pause after each."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._resume_time_s = 0.0
        self._elastic_share = _MIN_ELASTIC_SHARE

    @asynccontextmanager
    async def acquire_slice(
        self, *, is_busy: bool, is_elastic: bool = False
    ) -> AsyncIterator[float]:
        """Yield the monotonic time at which divisible work should stop."""
        share, duration_s = _BUSY_LIMITS if is_busy else _IDLE_LIMITS
        async with self._lock:
            due_time_s = max(self._resume_time_s, now_s := time.monotonic())
            await asyncio.sleep(due_time_s - now_s)
            start_time_s, start_cpu_time_s = time.monotonic(), time.thread_time()
            if is_busy and is_elastic:
                if start_time_s - due_time_s < _MAX_LATENESS_S:
                    share = min(self._elastic_share + _SHARE_INCREMENT, _MAX_ELASTIC_SHARE)
                else:
                    share = max(self._elastic_share * _SHARE_DECREASE_FACTOR, _MIN_ELASTIC_SHARE)
                self._elastic_share = share
            try:
                yield start_time_s + duration_s
            finally:
                # Timers have a resolution of 1 ms, so a shorter pause carries over.
                self._resume_time_s = max(self._resume_time_s, start_time_s)
                self._resume_time_s += (time.thread_time() - start_cpu_time_s) / share
