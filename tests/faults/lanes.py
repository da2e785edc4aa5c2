"""Runs jobs side by side, each pinned to lanes of cores that no other job uses meanwhile."""

import os
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import SimpleQueue
from threading import Lock

# Lanes of 8 cores failed two scenarios on a slower machine: journal/ci-lanes.md.
LANE_CORE_COUNT = 16


def list_cores():
    """Return this process's cores, with the hardware threads of one physical core adjacent."""

    def read_siblings(core):
        path = Path(f"/sys/devices/system/cpu/cpu{core}/topology/thread_siblings")
        return int(path.read_text().replace(",", ""), 16)

    return sorted(sorted(os.sched_getaffinity(0)), key=read_siblings)


def divide_cores(cores, max_lane_count=None):
    """Return lanes of at least `LANE_CORE_COUNT` cores, or one lane if there are fewer cores."""
    lane_count = max(min(len(cores) // LANE_CORE_COUNT, max_lane_count or len(cores)), 1)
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
