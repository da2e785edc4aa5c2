"""The monotonic clock in milliseconds, and the estimate of another machine's clock."""

import time
from typing import Final

# An estimate may fall back at this rate, which exceeds the drift of any real clock.
_MAX_CLOCK_DRIFT: Final = 1e-3


def read_clock_ms() -> float:
    return time.monotonic() * 1000


class RemoteClock:
    """Extrapolates from the reading that arrived with the least delay."""

    def __init__(self) -> None:
        self._offset_ms = float("-inf")
        self._sample_time_ms = 0.0

    def add_reading(self, remote_time_ms: float) -> float:
        """Return how many milliseconds longer than the fastest reading this one took to arrive."""
        now_ms = read_clock_ms()
        drift_ms = (now_ms - self._sample_time_ms) * _MAX_CLOCK_DRIFT
        offset_ms = remote_time_ms - now_ms
        self._offset_ms = max(self._offset_ms - drift_ms, offset_ms)
        self._sample_time_ms = now_ms
        return self._offset_ms - offset_ms

    def estimate_time_ms(self) -> float:
        return read_clock_ms() + self._offset_ms
