"""Gives processes the CPU time of a fixed number of cores, also if a hypervisor steals some."""

import os
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Event
from typing import Final

_INTERVAL_S: Final = 0.1
# In a `cpuN` line of /proc/stat, after the name: user, nice, system, idle, iowait, irq, softirq.
_STEAL_FIELD_INDEX: Final = 8


class CoreAllocation:
    """`core_count` of `cores`, plus one more for an interval per interval of time already stolen.

    So it never exceeds the time of `core_count` cores, and never changes without steal.
    """

    def __init__(self, cores: Sequence[int], core_count: int) -> None:
        self._available_cores = cores
        self._core_count = core_count
        self._stolen_s = 0.0
        self.cores = cores[-core_count:]

    def advance(self, *, stolen_s: float, elapsed_s: float) -> None:
        """`stolen_s` is the time that `cores` lost, in total, during the last `elapsed_s`."""
        extra_count = max(len(self.cores) - self._core_count, 0)
        # Time that the free cores cannot return at once is lost, so that no burst follows.
        max_stolen_s = (len(self._available_cores) - self._core_count) * _INTERVAL_S
        self._stolen_s = min(self._stolen_s + stolen_s - extra_count * elapsed_s, max_stolen_s)
        extra_count = max(int(self._stolen_s / _INTERVAL_S), 0)
        self.cores = self._available_cores[-(self._core_count + extra_count) :]


@contextmanager
def limit_capacity(pids: Sequence[int], core_count: int) -> Iterator[None]:
    allocation, stop = CoreAllocation(sorted(os.sched_getaffinity(0)), core_count), Event()
    _set_affinity(pids, allocation.cores)
    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(_return_stolen_time, pids, allocation, stop)
        try:
            yield
        finally:
            stop.set()
            future.result()


def _return_stolen_time(pids: Sequence[int], allocation: CoreAllocation, stop: Event) -> None:
    time_s, steal_s = time.monotonic(), read_steal_times_s()
    while not stop.wait(_INTERVAL_S):
        cores, previous_time_s, previous_steal_s = allocation.cores, time_s, steal_s
        time_s, steal_s = time.monotonic(), read_steal_times_s()
        allocation.advance(
            stolen_s=sum(steal_s[core] - previous_steal_s[core] for core in cores),
            elapsed_s=time_s - previous_time_s,
        )
        if allocation.cores != cores:
            _set_affinity(pids, allocation.cores)


def read_steal_times_s() -> dict[int, float]:
    """Return, by core, how long the hypervisor has kept it from running."""
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()[1:]]
    return {
        int(row[0].removeprefix("cpu")): int(row[_STEAL_FIELD_INDEX]) / os.sysconf("SC_CLK_TCK")
        for row in rows
        if row[0].startswith("cpu")
    }


def _set_affinity(pids: Sequence[int], cores: Sequence[int]) -> None:
    for pid in pids:
        with suppress(ProcessLookupError):
            os.sched_setaffinity(pid, cores)
