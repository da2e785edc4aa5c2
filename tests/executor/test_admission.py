"""Overload and fairness. The times are virtual, so they do not depend on the machine."""

import pytest

from tests.executor.timed_network import Load
from tests.simulation.checks import list_reachable_objects
from venire.gateway.executor.effects import BatchReport
from venire.gateway.executor.fair_queue import FairQueue
from venire.gateway.executor.request import Request

OTHER_TENANT_ID = bytes(16)


@pytest.fixture
def network(create_timed_network):
    """A network that certifies about 400 short requests a second."""
    return create_timed_network(core_count=2, slowdown=2)


@pytest.mark.parametrize(
    "fields",
    [
        {"requests_per_second": 4_000},
        {"requests_per_second": 4_000, "deadline_ms": 1_500},
        {"requests_per_second": 700, "deadline_ms": 600_000, "is_bulk": True},
        {"requests_per_second": 200, "text": "x" * 65_536},
    ],
    ids=["short_texts", "short_deadlines", "bulk", "long_texts"],
)
def test_noisy_tenant_is_shed_and_takes_nothing_from_a_quiet_one(network, fields):
    quiet, noisy = Load(requests_per_second=5), Load(tenant_id=OTHER_TENANT_ID, **fields)
    network.apply_load(quiet, duration_s=1)
    network.apply_load(quiet, noisy, duration_s=5)
    network.run_until_idle()
    assert (quiet.rejected_count, quiet.refused_count) == (0, 0)
    # The first estimates come from single requests, and are too low for a few of the admitted.
    assert noisy.refused_count < len(noisy.latencies_ms) / 100
    assert bool(noisy.rejected_count) != noisy.is_bulk
    assert max(quiet.latencies_ms) < 1_500
    assert len(noisy.latencies_ms) > noisy.requests_per_second / 4


def test_recovery_from_overload_takes_under_5_seconds(network):
    network.apply_load(Load(requests_per_second=4_000), duration_s=6)
    network.apply_load(Load(requests_per_second=150), duration_s=4)
    network.apply_load(load := Load(requests_per_second=150), duration_s=1)
    network.run_until_idle()
    assert (len(load.latencies_ms), load.rejected_count) == (150, 0)
    assert max(load.latencies_ms) < 500


def test_backlogged_tenants_are_served_equally_whatever_they_offer(network):
    light = Load(requests_per_second=1_000)
    heavy = Load(requests_per_second=4_000, tenant_id=OTHER_TENANT_ID)
    for _ in range(2):
        light.latencies_ms, heavy.latencies_ms = [], []
        network.apply_load(light, heavy, duration_s=4)
    assert len(heavy.latencies_ms) / len(light.latencies_ms) == pytest.approx(1, rel=0.25)


def test_deadline_that_no_load_could_meet_is_refused_rather_than_rejected(network):
    steady, short_deadline = (
        Load(requests_per_second=50),
        Load(requests_per_second=5, deadline_ms=1),
    )
    network.apply_load(steady, short_deadline, duration_s=2)
    assert short_deadline.rejected_count == 0


def test_batches_grow_with_the_load(network):
    mean_sizes = []
    for requests_per_second in (5, 100, 300):
        network.effects.clear()
        network.apply_load(Load(requests_per_second=requests_per_second), duration_s=3)
        sizes = [report.request_count for report in network.list_effects(BatchReport)]
        mean_sizes.append(sum(sizes) / len(sizes))
    assert mean_sizes[0] == 1 and mean_sizes[2] > 2 * mean_sizes[1] > 8


def test_queue_serves_a_tenant_by_deadline_with_bulk_last(network):
    queue = FairQueue()
    requests = [
        network.create_request("text", str(deadline_ms), deadline_ms=deadline_ms, is_bulk=is_bulk)
        for deadline_ms, is_bulk in ((3_000, False), (6_000, False), (1_000, True))
    ]
    for request in reversed(requests):
        queue.push(request)
    assert list(queue.iterate_requests()) == requests


def test_discarded_requests_are_released_and_the_others_keep_their_order(network):
    queue = FairQueue()
    requests = [network.create_request("text", str(index)) for index in range(100)]
    for request in requests:
        queue.push(request)
    for request in 2 * requests[1:-2]:
        queue.discard(request)
    assert sum(isinstance(item, Request) for item in list_reachable_objects(queue)) <= 6
    assert list(queue.iterate_requests()) == [requests[0], *requests[-2:]]
    assert len(queue) == 0
