"""The monotonic clock in milliseconds, estimates of other clocks, and the lag of log time."""

import select
import time
from typing import Final

# An estimate may fall back at this rate, which exceeds the drift of any real clock.
_MAX_CLOCK_DRIFT: Final = 1e-3
# Log time can lag by this much while gateways admit requests, and then catch up.
MAX_LOG_TIME_LAG_MS: Final = 6_000
# A round's time can lag by more, because log time may also have stood still for 6 s.
MAX_ROUND_TIME_LAG_MS: Final = 2 * MAX_LOG_TIME_LAG_MS
# The interval of a signer's clock readings. A lag of up to this much is permanent.
_USUAL_LOG_TIME_LAG_MS: Final = 300


def read_clock_ms() -> float:
    return time.monotonic() * 1000


def read_boot_time_ms() -> float:
    """Unlike `time.monotonic`, this clock also advances while the machine is suspended."""
    return time.clock_gettime(time.CLOCK_BOOTTIME) * 1000


def compensate_log_time_lag(log_time_ms: int) -> int:
    """Return the start for a deadline. A wrong wall clock can only delay it, within a bound."""
    lag_ms = int(time.time() * 1000) - log_time_ms
    is_lagging = _USUAL_LOG_TIME_LAG_MS < lag_ms <= MAX_LOG_TIME_LAG_MS
    return log_time_ms + (lag_ms - _USUAL_LOG_TIME_LAG_MS if is_lagging else 0)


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


def block_thread(duration_s: float) -> None:
    """Like `time.sleep`, which fails with EINVAL under the libfaketime of `venire chaos`."""
    select.select((), (), (), duration_s)
