"""Counts of HTTP responses, in memory that the frontends share with the main process."""

import mmap
from typing import Final

_STATUS_COUNT: Final = 600
_COUNTER_SIZE_BYTES: Final = 8
# By HTTP status: the counters of rejections, which follow those of all responses.
_REJECTION_INDICES: Final = {429: _STATUS_COUNT, 503: _STATUS_COUNT + 1}
_ROW_LENGTH: Final = _STATUS_COUNT + len(_REJECTION_INDICES)


class ResponseCounter:
    def __init__(self, row: memoryview) -> None:
        self._row = row

    def add_response(self, status: int, *, is_tenant_call: bool) -> None:
        """A failed readiness probe is a 503 too, so only a tenant's call counts as a rejection."""
        self._row[status] += 1
        if is_tenant_call and status in _REJECTION_INDICES:
            self._row[_REJECTION_INDICES[status]] += 1


class ResponseCounts:
    """Create it before forking. Each frontend writes only its own row, so no lock is needed."""

    def __init__(self, frontend_count: int) -> None:
        memory = mmap.mmap(-1, frontend_count * _ROW_LENGTH * _COUNTER_SIZE_BYTES)
        self._counters = memoryview(memory).cast("Q")

    def get_counter(self, frontend_index: int) -> ResponseCounter:
        return ResponseCounter(self._counters[frontend_index * _ROW_LENGTH :][:_ROW_LENGTH])

    def get_totals(self) -> dict[int, int]:
        totals = map(self._sum_column, range(_STATUS_COUNT))
        return {status: total for status, total in enumerate(totals) if total}

    def get_rejection_totals(self) -> dict[int, int]:
        return {status: self._sum_column(index) for status, index in _REJECTION_INDICES.items()}

    def _sum_column(self, index: int) -> int:
        return sum(self._counters[index::_ROW_LENGTH])
