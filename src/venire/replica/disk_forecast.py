"""Extrapolates when the disk of a replica's store will be full."""

import asyncio
from collections import deque
from collections.abc import Callable
from pathlib import Path
from shutil import disk_usage
from typing import Final

# A later time is reported as this one.
MAX_FORECAST_S: Final = 365 * 86_400
_SAMPLE_INTERVAL_S: Final = 60
# A whole day averages out the daily cycle of traffic and of pruning.
_MAX_SAMPLE_COUNT: Final = 86_400 // _SAMPLE_INTERVAL_S
_MIN_SAMPLE_COUNT: Final = 30
# Compactions need the smaller of these, so a disk with less is full.
_RESERVED_SIZE_BYTES: Final = 1024**3
_RESERVED_SHARE: Final = 0.02


class DiskForecast:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self.full_in_s = MAX_FORECAST_S

    async def run(self, is_current: Callable[[], bool]) -> None:
        """It measures the whole disk, because other files fill it too. A catch-up is left out."""
        growths_bytes: deque[int] = deque(maxlen=_MAX_SAMPLE_COUNT)
        previous_free_bytes = None
        while True:
            await asyncio.sleep(_SAMPLE_INTERVAL_S)
            usage = disk_usage(self._directory)
            if previous_free_bytes is not None and is_current():
                growths_bytes.append(previous_free_bytes - usage.free)
            previous_free_bytes = usage.free if is_current() else None
            usable_bytes = usage.free - min(_RESERVED_SIZE_BYTES, _RESERVED_SHARE * usage.total)
            self.full_in_s = MAX_FORECAST_S if usable_bytes > 0 else 0
            if len(growths_bytes) >= _MIN_SAMPLE_COUNT and (growth_bytes := sum(growths_bytes)) > 0:
                duration_s = usable_bytes / growth_bytes * len(growths_bytes) * _SAMPLE_INTERVAL_S
                self.full_in_s = min(self.full_in_s, max(int(duration_s), 0))
