"""Counts of HTTP responses, in memory that the frontends share with the main process."""

import mmap
from typing import Final

_STATUS_COUNT: Final = 600
_COUNTER_SIZE_BYTES: Final = 8


class ResponseCounts:
    """Create it before forking. Each frontend writes only its own row, so no lock is needed."""

    def __init__(self, frontend_count: int) -> None:
        memory = mmap.mmap(-1, frontend_count * _STATUS_COUNT * _COUNTER_SIZE_BYTES)
        self._counters = memoryview(memory).cast("Q")

    def get_row(self, frontend_index: int) -> memoryview:
        """Return one frontend's counters, indexed by HTTP status."""
        return self._counters[frontend_index * _STATUS_COUNT :][:_STATUS_COUNT]

    def get_totals(self) -> dict[int, int]:
        totals = (sum(self._counters[status::_STATUS_COUNT]) for status in range(_STATUS_COUNT))
        return {status: total for status, total in enumerate(totals) if total}
