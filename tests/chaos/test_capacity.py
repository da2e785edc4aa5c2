"""The overload scenarios give the nodes the time of two cores, and never more."""

import os
import subprocess
from random import Random

import pytest

from venire.cluster.chaos import capacity
from venire.cluster.chaos.capacity import CoreAllocation, limit_capacity


def test_cores_never_change_without_steal():
    allocation = CoreAllocation(list(range(16)), 2)
    for _ in range(100):
        allocation.advance(stolen_s=0.0, elapsed_s=0.1)
        assert allocation.cores == [14, 15]


@pytest.mark.parametrize("steal_share", [0.1, 0.3, 0.5])
def test_stolen_time_is_returned_and_nothing_more(steal_share):
    allocation, random, delivered_s = CoreAllocation(list(range(16)), 2), Random(1), 0.0
    for index in range(1, 301):
        stolen_s = sum(random.uniform(0, 0.2 * steal_share) for _ in allocation.cores)
        delivered_s += 0.1 * len(allocation.cores) - stolen_s
        allocation.advance(stolen_s=stolen_s, elapsed_s=0.1)
        assert 0.2 * index - 0.6 < delivered_s < 0.2 * index + 1e-9


def test_process_is_pinned_to_the_last_cores(monkeypatch):
    cores = sorted(os.sched_getaffinity(0))
    assert capacity.read_steal_times_s().keys() >= set(cores)
    monkeypatch.setattr(capacity, "read_steal_times_s", lambda: dict.fromkeys(cores, 0.0))
    with (
        subprocess.Popen(["cat"], stdin=subprocess.PIPE) as process,
        limit_capacity([process.pid], 2),
    ):
        assert os.sched_getaffinity(process.pid) == set(cores[-2:])
