"""The volunteer's limits on CPU time, memory, bandwidth and hours."""

import re
import time
from typing import Final

from venire.errors import VenireError
from venire.node.status import StatusReport
from venire.transport.rates import BYTES_PER_MBIT

# A node may use its allowance this far in advance. It then pauses until the debt is repaid.
BURST_TIME_S: Final = 2.0
_MINUTES_PER_DAY: Final = 24 * 60
_TIME_PATTERN: Final = r"\s*([01]?\d|2[0-3]|24(?=:00)):([0-5]\d)\s*"


class HoursError(VenireError, ValueError):
    """A list of daily intervals is malformed."""


class SizeError(VenireError, ValueError):
    """A size is malformed."""


def parse_size(size: str) -> int:
    """Return the bytes of a size such as 500MB or 1.5GiB. The unit is required."""
    match = re.fullmatch(r"\s*(\d{1,15}(?:\.\d+)?)\s*([KMGT])(I?)B?\s*", size.upper(), re.ASCII)
    if match is None:
        raise SizeError(f"{size=} must be a number and a unit, such as 500MB or 1.5GiB")
    return int(float(match[1]) * (1024 if match[3] else 1000) ** ("KMGT".index(match[2]) + 1))


def parse_hours(hours: str) -> list[tuple[int, int]]:
    """Return the start and the length, in minutes, of each interval in `hours`."""
    intervals = []
    for interval in hours.split(","):
        match = re.fullmatch(f"{_TIME_PATTERN}-{_TIME_PATTERN}", interval, re.ASCII)
        if match is None:
            raise HoursError(f"{hours=} must list intervals such as 22:00-07:00,12:00-13:00")
        start, end = (60 * int(match[index]) + int(match[index + 1]) for index in (1, 3))
        intervals.append((start, (end - start) % _MINUTES_PER_DAY or _MINUTES_PER_DAY))
    return intervals


class _Allowance:
    """The generic cell rate algorithm, with hysteresis."""

    def __init__(self, units_per_second: float) -> None:
        self._units_per_second = units_per_second
        self._repaid_time_s = 0.0
        self.paused_until_s = 0.0

    def charge_units(self, unit_count: float, *, duration_s: float = 0.0) -> None:
        now_s = time.monotonic()
        start_s = max(self._repaid_time_s, now_s - duration_s)
        self._repaid_time_s = start_s + unit_count / self._units_per_second
        if self._repaid_time_s > now_s + BURST_TIME_S or self.paused_until_s > now_s:
            self.paused_until_s = self._repaid_time_s


class UsageMeter:
    """Adds the node's use of resources to `report`, and tells when the node must pause."""

    def __init__(
        self,
        report: StatusReport,
        *,
        cpu_limit: float = 1.0,
        bandwidth_limit_mbit_s: float | None = None,
        hours: str | None = None,
    ) -> None:
        self._report = report
        self._intervals = parse_hours(hours) if hours else []
        self._cpu = _Allowance(cpu_limit) if cpu_limit < 1 else None
        self._bandwidth = None
        if bandwidth_limit_mbit_s:
            self._bandwidth = _Allowance(bandwidth_limit_mbit_s * BYTES_PER_MBIT)
        self.has_limits = bool(self._intervals or self._cpu or self._bandwidth)
        self._thread_time_s = time.thread_time()

    def charge_cpu_time(self, other_threads_s: float = 0.0) -> None:
        """Charge the calling thread's CPU time since the last call, plus `other_threads_s`."""
        previous_s, self._thread_time_s = self._thread_time_s, time.thread_time()
        cpu_time_s = self._thread_time_s - previous_s + other_threads_s
        self._report.cpu_time_s += cpu_time_s
        if self._cpu:
            self._cpu.charge_units(cpu_time_s, duration_s=cpu_time_s)

    def charge_received_bytes(self, size_bytes: int) -> None:
        self._report.received_bytes += size_bytes
        if self._bandwidth:
            self._bandwidth.charge_units(size_bytes)

    def charge_sent_bytes(self, size_bytes: int) -> None:
        self._report.sent_bytes += size_bytes
        if self._bandwidth:
            self._bandwidth.charge_units(size_bytes)

    def compute_bandwidth_debt_s(self) -> float:
        """Return how long the present pause for the bandwidth limit will last."""
        return max(self._bandwidth.paused_until_s - time.monotonic(), 0) if self._bandwidth else 0

    def find_pause_reason(self) -> str:
        """Return why the node must take no work now, or an empty string."""
        if self._intervals:
            local_time = time.localtime()
            minute = 60 * local_time.tm_hour + local_time.tm_min
            if all((minute - start) % _MINUTES_PER_DAY >= size for start, size in self._intervals):
                return "outside its hours"
        for allowance, name in ((self._cpu, "CPU"), (self._bandwidth, "bandwidth")):
            if allowance and allowance.paused_until_s > time.monotonic():
                return f"at its {name} limit"
        return ""
