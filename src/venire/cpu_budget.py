"""Bounds the share of an event loop that reads and other deferrable work can use."""

import asyncio
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from typing import Final

# The share of the loop and the duration of one slice, with and without requests in execution.
_BUSY_LIMITS: Final = 0.15, 0.001
_IDLE_LIMITS: Final = 0.7, 0.005


class CpuBudget:
    """Runs blocks of synchronous work in arrival order, with a proportional pause after each."""

    def __init__(self) -> None:
        self._lock = asyncio.Lock()
        self._resume_time_s = 0.0

    @asynccontextmanager
    async def acquire_slice(self, *, is_busy: bool) -> AsyncIterator[float]:
        """Yield the monotonic time at which divisible work should stop."""
        share, duration_s = _BUSY_LIMITS if is_busy else _IDLE_LIMITS
        async with self._lock:
            await asyncio.sleep(self._resume_time_s - time.monotonic())
            start_time_s, start_cpu_time_s = time.monotonic(), time.thread_time()
            try:
                yield start_time_s + duration_s
            finally:
                # Timers have a resolution of 1 ms, so a shorter pause carries over.
                self._resume_time_s = max(self._resume_time_s, start_time_s)
                self._resume_time_s += (time.thread_time() - start_cpu_time_s) / share
