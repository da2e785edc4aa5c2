"""Overload and fairness. The times are virtual, so they do not depend on the machine."""

import pytest
from msgspec.structs import replace

from tests.executor.timed_network import Load
from tests.simulation.checks import list_reachable_objects
from tests.support.fakes import FAKE_MANIFEST
from venire.gateway.executor.effects import BatchReport
from venire.gateway.executor.fair_queue import FairQueue
from venire.gateway.executor.loads import NodeLoads
from venire.gateway.executor.request import Request
from venire.gateway.executor.scheduler import Scheduler
from venire.protocol.epochs import Epoch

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
        {"requests_per_second": 4_000, "is_waiting": False},
        {"requests_per_second": 4_000, "is_waiting": False, "deadline_ms": 1_500},
        {"requests_per_second": 200, "is_waiting": False, "text": "x" * 65_536},
        {"requests_per_second": 700, "deadline_ms": 600_000, "is_bulk": True},
        {"requests_per_second": 200, "text": "x" * 65_536},
    ],
    ids=[
        "short_texts",
        "short_deadlines",
        "acknowledged",
        "acknowledged_short_deadlines",
        "acknowledged_long_texts",
        "bulk",
        "long_texts",
    ],
)
def test_noisy_tenant_is_shed_and_takes_nothing_from_a_quiet_one(network, fields):
    quiet, noisy = Load(requests_per_second=5), Load(tenant_id=OTHER_TENANT_ID, **fields)
    network.apply_load(quiet, duration_s=1)
    network.apply_load(quiet, noisy, duration_s=5)
    network.run_until_idle()
    assert (quiet.rejected_count, quiet.refused_count) == (0, 0)
    assert noisy.refused_count == 0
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
        Load(requests_per_second=5, deadline_ms=1, is_waiting=False),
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


def test_burst_that_fits_its_deadline_is_not_rejected(network):
    network.apply_load(Load(requests_per_second=5), duration_s=1)
    network.apply_load(burst := Load(requests_per_second=20_000), duration_s=0.1)
    network.apply_load(later := Load(requests_per_second=10), duration_s=2)
    network.run_until_idle()
    assert (len(burst.latencies_ms), burst.rejected_count) == (2_000, 0)
    assert max(later.latencies_ms) < 1_500 < max(burst.latencies_ms)


def test_bulk_work_of_another_model_is_served_beside_steady_traffic(network):
    def add_request(request_id, model_id, now_ms, **fields):
        request = network.create_request("text", request_id, **fields)
        request.model_id = model_id
        scheduler.add_request(request, now_ms)

    manifests = (FAKE_MANIFEST, replace(FAKE_MANIFEST, architecture="other"))
    epoch = Epoch(1, [], replace(network.genesis.policy, models=manifests))
    steady_id, bulk_id = epoch.manifests
    scheduler, model_ids = Scheduler(epoch, NodeLoads(epoch)), {steady_id, bulk_id}
    for now_ms in range(0, 3_000, 5):
        add_request(f"steady-{now_ms}", steady_id, now_ms)
        for index in range(200 * (now_ms == 500)):
            add_request(f"bulk-{index}", bulk_id, now_ms, is_bulk=True)
        while scheduler.plan_batch(model_ids, now_ms):
            pass
        for plan in [plan for plan in scheduler.plans if now_ms - plan.start_time_ms >= 150]:
            scheduler.remove_requests([request.key for request in plan.requests])
            scheduler.finish_batch(plan, now_ms)
    assert {request.model_id for request in scheduler.requests.values()} == {steady_id}


def fill_queue(network, deadlines_ms, **fields):
    queue = FairQueue()
    requests = [
        network.create_request("text", str(index), deadline_ms=deadline_ms, cost_ms=1.0, **fields)
        for index, deadline_ms in enumerate(deadlines_ms)
    ]
    for request in reversed(requests):
        queue.push_request(request)
    return queue, requests


def test_queue_serves_a_tenant_by_deadline_with_bulk_last(network):
    queue, requests = fill_queue(network, (3_000, 6_000))
    bulk = network.create_request("text", "id", deadline_ms=1, is_bulk=True, cost_ms=1.0)
    queue.push_request(bulk)
    assert queue.take_requests(network.keys.model_id, 10) == [*requests, bulk]


def test_overloaded_flow_sheds_sooner_but_not_a_started_call_or_long_timeouts(network):
    def list_excess(now_ms):
        log_time_ms = network.ledger.time_ms + now_ms
        return queue.list_excess_requests(duration_ms=200, log_time_ms=log_time_ms, now_ms=now_ms)

    queue, requests = fill_queue(network, (1_000, 1_000, 2_000, 2_000, 2_100))
    queue.take_requests(network.keys.model_id, 1)
    assert list_excess(600) == []
    assert set(list_excess(800)) == set(requests[2:4])


def test_missed_short_deadline_does_not_shed_a_burst_with_long_ones(network):
    burst = Load(requests_per_second=20_000)
    network.apply_load(burst, duration_s=0.1)
    network.apply_load(Load(requests_per_second=400, deadline_ms=300), duration_s=0.5)
    network.run_until_idle()
    assert (len(burst.latencies_ms), burst.rejected_count) == (2_000, 0)


def test_discarded_requests_are_released_and_the_others_keep_their_order(network):
    queue, requests = fill_queue(network, range(1, 101))
    for request in 2 * requests[1:-2]:
        queue.discard_request(request)
    assert sum(isinstance(item, Request) for item in list_reachable_objects(queue)) == 3
    assert queue.take_requests(network.keys.model_id, 10) == [requests[0], *requests[-2:]]
    assert queue.flows == {}


@pytest.mark.parametrize(("is_strict", "expected_count"), [(False, 2), (True, 1)])
def test_request_above_the_cost_limit_joins_a_cheaper_one(network, is_strict, expected_count):
    queue, _ = fill_queue(network, (1_000,))
    fields = {"tenant_id": OTHER_TENANT_ID, "cost_ms": 5.0}
    for request_id in ("first", "second"):
        queue.push_request(network.create_request("text", request_id, **fields))
    requests = queue.take_requests(network.keys.model_id, 2, is_strict=is_strict)
    assert len(requests) == expected_count
