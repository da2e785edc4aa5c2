"""Bounds on the rate, memory and CPU time that callers can use."""

import asyncio
import math
import time
from collections import Counter
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from typing import Final, Self

from venire.gateway.errors import OverloadedError
from venire.gateway.frontend.problems import HttpError
from venire.transport.rates import TokenBucket

# The share of the loop that one `CpuBudget` may use, with and without requests in the scheduler.
_BUSY_CPU_SHARE: Final = 0.15
_IDLE_CPU_SHARE: Final = 0.7


class RateLimit:
    """A token bucket that holds one minute of requests."""

    def __init__(self, requests_per_minute: int | None) -> None:
        self.requests_per_minute = requests_per_minute
        capacity = requests_per_minute or 0
        self._bucket = TokenBucket(tokens_per_second=capacity / 60, capacity=capacity)

    def consume_token(self) -> None:
        if self.requests_per_minute is not None:
            self.require_token()
            self._bucket.take_token(time.monotonic())

    def require_token(self) -> None:
        limit = self.requests_per_minute
        if limit is not None and self._bucket.count_tokens(time.monotonic()) < 1:
            retry_after_s = math.ceil((1 - self._bucket.token_count) * 60 / limit)
            detail = f"the tenant exceeded its limit of {limit} requests per minute"
            raise HttpError(429, detail, {"Retry-After": str(retry_after_s)})


class MemoryBudget:
    """No tenant may hold more than remains free, so one tenant cannot exclude the others."""

    def __init__(self, size_bytes: int) -> None:
        self._free_bytes = size_bytes
        self._reserved_bytes: Counter[bytes] = Counter()

    def reserve_bytes(self, tenant_id: bytes, size_bytes: int) -> None:
        if self._reserved_bytes[tenant_id] + size_bytes > self._free_bytes - size_bytes:
            raise OverloadedError("too many HTTP requests are in progress")
        self._reserved_bytes[tenant_id] += size_bytes
        self._free_bytes -= size_bytes

    def release_bytes(self, tenant_id: bytes, size_bytes: int) -> None:
        self._reserved_bytes[tenant_id] -= size_bytes
        self._free_bytes += size_bytes


class Reservation:
    """The share of a `MemoryBudget` that one call holds until it leaves the `with` block."""

    def __init__(self, budget: MemoryBudget, tenant_id: bytes) -> None:
        self._budget = budget
        self._tenant_id = tenant_id
        self._size_bytes = 0

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._budget.release_bytes(self._tenant_id, self._size_bytes)

    def add_bytes(self, size_bytes: int) -> None:
        if size_bytes:
            self._budget.reserve_bytes(self._tenant_id, size_bytes)
            self._size_bytes += size_bytes


class CpuBudget:
    """Runs blocks of synchronous work in arrival order, with a proportional pause after each."""

    def __init__(self, is_busy: Callable[[], bool]) -> None:
        self._is_busy = is_busy
        self._lock = asyncio.Lock()
        self._resume_time_s = 0.0

    @asynccontextmanager
    async def acquire_slice(self) -> AsyncIterator[None]:
        async with self._lock:
            await asyncio.sleep(self._resume_time_s - time.monotonic())
            start_time_s, start_cpu_time_s = time.monotonic(), time.thread_time()
            try:
                yield
            finally:
                share = _BUSY_CPU_SHARE if self._is_busy() else _IDLE_CPU_SHARE
                # Timers have a resolution of 1 ms, so a shorter pause carries over.
                self._resume_time_s = max(self._resume_time_s, start_time_s)
                self._resume_time_s += (time.thread_time() - start_cpu_time_s) / share
