"""Bounds the memory that the calls in progress hold."""

import asyncio
import time
from collections import Counter, defaultdict
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final, Self

from venire.feed.errors import OverloadedError

# A call that has waited this long in all for its client gives way to a new call of its tenant.
_STALL_TIMEOUT_S: Final = 1.0


class MemoryBudget:
    """No tenant may hold more than remains free, so one tenant cannot exclude the others."""

    def __init__(self, size_bytes: int) -> None:
        self._free_bytes = size_bytes
        self._reserved_bytes: Counter[bytes] = Counter()
        # By tenant: the calls that wait for their clients, and the time of each one's timeout.
        self.transfers: defaultdict[bytes, dict[Reservation, float]] = defaultdict(dict)

    def reserve_bytes(self, requester: "Reservation", size_bytes: int) -> None:
        tenant_id = requester.tenant_id
        while self._reserved_bytes[tenant_id] + size_bytes > self._free_bytes - size_bytes:
            others = (
                item for item in self.transfers[tenant_id].items() if item[0] is not requester
            )
            oldest, timeout_time_s = next(others, (None, 0.0))
            if oldest is None or timeout_time_s > time.monotonic():
                raise OverloadedError("too many HTTP requests are in progress")
            oldest.abort_call()
        self._reserved_bytes[tenant_id] += size_bytes
        self._free_bytes -= size_bytes

    def release_bytes(self, tenant_id: bytes, size_bytes: int) -> None:
        self._reserved_bytes[tenant_id] -= size_bytes
        self._free_bytes += size_bytes


class Reservation:
    """The share of a `MemoryBudget` that one call holds until it leaves the `with` block."""

    def __init__(
        self, budget: MemoryBudget, tenant_id: bytes, transport: asyncio.Transport | None
    ) -> None:
        self.tenant_id = tenant_id
        self._budget = budget
        self._transport = transport
        self._size_bytes = 0
        self._remaining_wait_s = _STALL_TIMEOUT_S

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self._budget.release_bytes(self.tenant_id, self._size_bytes)
        self._size_bytes = 0

    def add_bytes(self, size_bytes: int) -> None:
        if size_bytes:
            self._budget.reserve_bytes(self, size_bytes)
            self._size_bytes += size_bytes

    @contextmanager
    def wait_for_client(self) -> Iterator[None]:
        transfers = self._budget.transfers[self.tenant_id]
        transfers[self] = timeout_time_s = time.monotonic() + self._remaining_wait_s
        try:
            yield
        finally:
            transfers.pop(self, None)
            self._remaining_wait_s = timeout_time_s - time.monotonic()

    def abort_call(self) -> None:
        del self._budget.transfers[self.tenant_id][self]
        self.__exit__()
        if self._transport:
            self._transport.abort()
