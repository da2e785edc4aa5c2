"""A frontend's own rejections, in the simulator."""

from collections import Counter

import pytest
from msgspec.structs import replace

from tests.gateway.test_admission import count_bound_requests, count_statuses, start_call
from tests.gateway.test_tenant_directory import start_network
from tests.simulation.clients import TENANT
from venire.gateway.executor.scheduler import Scheduler
from venire.transport.rates import TokenBucket

FLOOD_PER_SECOND = 1_000


@pytest.fixture
def cluster():
    with start_network() as (cluster, _):
        yield cluster


def limit_admissions(cluster, monkeypatch, requests_per_second):
    """Emulate a queue of TENANT that drains at that rate. Return the list of its verdicts."""

    def is_queue_full(scheduler, key, **options):
        if key.tenant_id != TENANT.tenant_id or key.is_bulk:
            return False
        verdicts.append(not bucket.take_token(cluster.loop.now_s))
        return verdicts[-1]

    verdicts = []
    bucket = TokenBucket(tokens_per_second=requests_per_second, capacity=requests_per_second / 2)
    monkeypatch.setattr(Scheduler, "is_queue_full", is_queue_full)
    return verdicts


def send_flood(cluster, label, duration_s):
    calls = {}
    for index in range(int(duration_s * FLOOD_PER_SECOND)):
        calls[f"{label}-{index}"] = start_call(cluster, [f"{label}-{index}"])
        cluster.loop.run_for(1 / FLOOD_PER_SECOND)
    return calls


def test_flood_keeps_its_throughput_and_mostly_stays_in_the_frontend(cluster, monkeypatch):
    verdicts = limit_admissions(cluster, monkeypatch, 100)
    send_flood(cluster, "start", 1)
    verdicts.clear()
    calls = send_flood(cluster, "steady", 2)
    assert 180 <= verdicts.count(False) <= 220
    assert verdicts.count(True) <= 150
    statuses = {key: count_statuses(cluster, call) for key, call in calls.items()}
    certified_count = verdicts.count(False)
    expected_counts = {"certified": certified_count, 429: len(calls) - certified_count}
    assert sum(statuses.values(), Counter()) == expected_counts
    assert count_bound_requests(cluster, [key for key in calls if 429 in statuses[key]]) == 0


def test_flood_spares_other_tenants_and_classes_and_ends_within_a_second(cluster, monkeypatch):
    assert count_statuses(cluster, start_call(cluster, ["bound"])) == {"certified": 1}
    verdicts = limit_admissions(cluster, monkeypatch, 0)
    calls = send_flood(cluster, "flood", 0.5)
    assert len(verdicts) < len(calls) / 2
    other_tenant = replace(TENANT, tenant_id=b"o" * 16)
    others = [start_call(cluster, [index], tenant=other_tenant) for index in range(20)]
    others += [start_call(cluster, [index], deadline_ms=60_000) for index in range(20)]
    cluster.loop.run_for(1)
    retries = [start_call(cluster, ["bound"]) for _ in range(200)]
    for call in others + retries:
        assert count_statuses(cluster, call) == {"certified": 1}


def test_few_rejections_leave_every_decision_to_the_main_process(cluster, monkeypatch):
    verdicts = limit_admissions(cluster, monkeypatch, 0)
    send_flood(cluster, "burst", 0.09)
    cluster.loop.run_for(0.1)
    assert verdicts == [True] * 90
