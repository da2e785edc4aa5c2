"""A client's timeouts that do not advance while a member reports that a frame is arriving."""

import asyncio
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from venire.log.messages import TransferState


class TransferTimeouts:
    def __init__(self) -> None:
        self._original_deadlines_s: dict[asyncio.Timeout, float] = {}

    def __contains__(self, timeout: object) -> bool:
        return timeout in self._original_deadlines_s

    def get_extension_s(self, timeout: asyncio.Timeout) -> float:
        """Return how far transfers have moved the deadline of `timeout`."""
        deadline_s = timeout.when() or 0
        return max(deadline_s - self._original_deadlines_s.get(timeout, deadline_s), 0)

    def add_timeouts(self, *timeouts: asyncio.Timeout) -> None:
        """Each must be removed when its block ends."""
        for timeout in timeouts:
            if (deadline_s := timeout.when()) is not None:
                self._original_deadlines_s[timeout] = deadline_s

    def remove_timeout(self, timeout: asyncio.Timeout) -> None:
        self._original_deadlines_s.pop(timeout, None)

    @asynccontextmanager
    async def limit_transfer(self, deadline_s: float | None) -> AsyncIterator[asyncio.Timeout]:
        """Like `asyncio.timeout_at`, for one of these timeouts."""
        async with asyncio.timeout_at(deadline_s) as timeout:
            self.add_timeouts(timeout)
            try:
                yield timeout
            finally:
                self.remove_timeout(timeout)

    def handle_states(self, previous: TransferState | None, latest: TransferState) -> None:
        """Take those of two consecutive heartbeats. A new connection has no `previous`."""
        if latest == previous:
            return
        deadlines_s = self._original_deadlines_s
        if previous is None:
            self._original_deadlines_s = {}
        else:
            extension_s = (latest.duration_ms - previous.duration_ms) / 1000
            deadlines_s = {timeout: (timeout.when() or 0) + extension_s for timeout in deadlines_s}
        for timeout, deadline_s in deadlines_s.items():
            if not timeout.expired():
                timeout.reschedule(deadline_s)
