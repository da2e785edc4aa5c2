import os
import subprocess
import sys
from contextlib import closing
from threading import Barrier

import pytest

from tests.faults.lanes import LanePool, divide_cores, list_cores


@pytest.mark.parametrize(
    ("core_count", "max_lane_count", "expected_sizes"),
    [(2, None, [2]), (31, None, [31]), (40, None, [20, 20]), (64, None, [16] * 4), (32, 1, [32])],
)
def test_cores_are_divided_into_disjoint_lanes(core_count, max_lane_count, expected_sizes):
    lanes = divide_cores(list(range(core_count)), max_lane_count)
    assert list(map(len, lanes)) == expected_sizes
    assert [core for lane in lanes for core in lane] == list(range(core_count))


def test_faster_cores_give_more_lanes():
    assert list(map(len, divide_cores(list(range(32)), lane_core_count=10))) == [10] * 3


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
def test_child_processes_of_concurrent_jobs_share_no_core():
    def read_child_cores():
        code = "import os; print(*sorted(os.sched_getaffinity(0)))"
        return list(map(int, subprocess.check_output([sys.executable, "-c", code]).split()))

    def read_beside_another_job():
        barrier.wait(timeout=60)
        return read_child_cores()

    affinity, barrier, cores = os.sched_getaffinity(0), Barrier(2), sorted(list_cores()[:2])
    with closing(LanePool([[core] for core in cores])) as pool:
        futures = [pool.submit(read_beside_another_job) for _ in cores]
        assert sorted(future.result() for future in futures) == [[core] for core in cores]
        assert pool.submit(read_child_cores, is_exclusive=True).result() == cores
    assert os.sched_getaffinity(0) == affinity
