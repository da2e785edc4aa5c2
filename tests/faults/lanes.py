"""Runs jobs side by side, each pinned to lanes of cores that no other job uses meanwhile."""

import math
import os
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue
from threading import Lock

# Lanes of 8 cores suffice on Zen 5, but failed two scenarios on a slower CPU: journal/ci-lanes.md.
MIN_LANE_CORE_COUNT, MAX_LANE_CORE_COUNT = 8, 16
# 85% of what `measure_sort_rate` gives for 8 busy Zen 5 cores together.
LANE_SORTS_PER_SECOND = 19_000


def measure_sort_rate(duration_s):
    end_time_s, sort_count = time.monotonic() + duration_s, 0
    while time.monotonic() < end_time_s:
        sorted(map(str, range(2000)))
        sort_count += 1
    return sort_count / duration_s


def measure_lane_core_count(core_count):
    """Return the cores that a scenario needs, from their speed while all of them are busy."""
    with ProcessPoolExecutor(core_count) as executor:
        rate = sum(executor.map(measure_sort_rate, [2.0] * core_count)) / core_count
    needed_count = math.ceil(LANE_SORTS_PER_SECOND / rate)
    return min(max(needed_count, MIN_LANE_CORE_COUNT), MAX_LANE_CORE_COUNT)


def list_cores():
    """Return this process's cores, with the hardware threads of one physical core adjacent."""

    def read_siblings(core):
        path = Path(f"/sys/devices/system/cpu/cpu{core}/topology/thread_siblings")
        return int(path.read_text().replace(",", ""), 16)

    return sorted(sorted(os.sched_getaffinity(0)), key=read_siblings)


def divide_cores(cores, max_lane_count=None, *, lane_core_count=MAX_LANE_CORE_COUNT):
    """Return lanes of at least `lane_core_count` cores, or one lane if there are fewer cores."""
    lane_count = max(min(len(cores) // lane_core_count, max_lane_count or len(cores)), 1)
    size = len(cores) // lane_count
    return [cores[index * size : (index + 1) * size] for index in range(lane_count)]


class LanePool:
    def __init__(self, lanes):
        self._lane_count, self._free_lanes, self._lock = len(lanes), SimpleQueue(), Lock()
        for lane in lanes:
            self._free_lanes.put(lane)
        self._executor = ThreadPoolExecutor(len(lanes))

    def submit(self, function, *, is_exclusive=False):
        """Call `function` on one lane, or on all of them."""
        lane_count = self._lane_count if is_exclusive else 1
        return self._executor.submit(self._run_pinned, function, lane_count)

    def close(self):
        self._executor.shutdown(cancel_futures=True)

    def _run_pinned(self, function, lane_count):
        with self._lock:  # Two jobs that each hold a part of their lanes could deadlock.
            lanes = [self._free_lanes.get() for _ in range(lane_count)]
        try:
            # This pins the calling thread alone, and child processes inherit its affinity.
            os.sched_setaffinity(0, [core for lane in lanes for core in lane])
            return function()
        finally:
            for lane in lanes:
                self._free_lanes.put(lane)
