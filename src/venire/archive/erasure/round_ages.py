"""Tells which rounds have certainly reached an age, although their times may have lagged."""

from bisect import bisect_right
from collections import deque
from typing import Final

from venire.clock import MAX_ROUND_TIME_LAG_MS, read_boot_time_ms

# About an hour, at one reading per second of log time.
_MAX_READING_COUNT: Final = 3_700


class RoundAges:
    def __init__(self) -> None:
        # Pairs of the boot time at which this process applied a round, and that round's time.
        self._readings_ms: deque[tuple[float, int]] = deque(maxlen=_MAX_READING_COUNT)

    def add_reading(self, log_time_ms: int) -> None:
        self._readings_ms.append((read_boot_time_ms(), log_time_ms))

    def find_cutoff_ms(self, age_ms: int, *, log_time_ms: int) -> int:
        """Return a log time such that every earlier round is at least `age_ms` old.

        A reading of that age proves it for any lag. There is none from before the start of this
        process or from an outage, and the lag is then assumed to be bounded.
        """
        boot_time_ms = read_boot_time_ms() - age_ms
        count = bisect_right(self._readings_ms, boot_time_ms, key=lambda reading: reading[0])
        if count and boot_time_ms - self._readings_ms[count - 1][0] < MAX_ROUND_TIME_LAG_MS:
            return self._readings_ms[count - 1][1]
        return log_time_ms - age_ms - MAX_ROUND_TIME_LAG_MS
