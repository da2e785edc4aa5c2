"""How many requests a bulk job keeps in flight. See journal/file-jobs.md."""

import math
from collections import deque
from typing import Final

# At least this many calls spread a job over the gateways.
_MIN_CALL_COUNT: Final = 12
# The answers of a call share batches, so a larger call costs fewer pairings per answer.
MIN_CALL_SIZE: Final = 256
MAX_CALL_SIZE: Final = 1_000
_MAX_REQUEST_COUNT: Final = 24_000
_MIN_HORIZON_S: Final = 2.5


class RequestWindow:
    """The window is the number of requests that have finished within the last horizon.

    By Little's law, it grows while a call takes less than the horizon, and it shrinks otherwise.
    It thus settles where a queue has formed, which means that the window is not the limit.
    """

    def __init__(self, *, deadline_s: float, call_count: int | None = None) -> None:
        """`call_count` fixes the window at that many calls of the smallest size."""
        self._max_horizon_s = deadline_s / 4
        self._is_fixed = call_count is not None
        self._min_latency_s = math.inf
        # The end time and the size of each call within the horizon.
        self._calls: deque[tuple[float, int]] = deque()
        self.call_size = MIN_CALL_SIZE
        self.request_count = (call_count or _MIN_CALL_COUNT) * MIN_CALL_SIZE

    def record_call(self, call_size: int, *, start_time_s: float, end_time_s: float) -> None:
        if self._is_fixed:
            return
        self._min_latency_s = min(self._min_latency_s, end_time_s - start_time_s)
        horizon_s = min(max(2 * self._min_latency_s, _MIN_HORIZON_S), self._max_horizon_s)
        self._calls.append((end_time_s, call_size))
        while self._calls[0][0] < end_time_s - horizon_s:
            self._calls.popleft()
        finished_count = min(sum(size for _, size in self._calls), _MAX_REQUEST_COUNT)
        self.request_count = max(finished_count, _MIN_CALL_COUNT * MIN_CALL_SIZE)
        self.call_size = min(self.request_count // _MIN_CALL_COUNT, MAX_CALL_SIZE)
