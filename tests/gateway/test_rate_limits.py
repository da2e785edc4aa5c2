"""Rate limits across gateways, in the simulator."""

import asyncio
from collections import Counter
from contextlib import contextmanager
from random import Random

import pytest
from msgspec.structs import replace

from tests.gateway.test_admission import count_statuses, start_bulk_call, start_call
from tests.gateway.test_tenant_directory import (
    append_entry,
    get_rate_key,
    start_network,
    store_tenant,
)
from tests.simulation.clients import TENANT, Clients
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.faults import FaultInjector
from venire.feed.records import RateRecord, TokenHold
from venire.gateway.admission import rate_limits
from venire.gateway.admission.buckets import CAPACITY_US, SharedBuckets, StoredRecord
from venire.gateway.admission.rate_limits import RateLimits
from venire.protocol.authorization import sign_tenants
from venire.protocol.entries import PutRecord, decode_record
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import encrypt_tenants

GATEWAY_NAMES = ("gateway-0", "gateway-1", "gateway-2")


@contextmanager
def record_takes(cluster):
    """Yield a list of the time, the token count and the result of each attempt to take tokens."""

    def take_tokens(limits, tenant_id, request_key, count):
        is_taken = take_submission_tokens(limits, tenant_id, request_key, count)
        takes.append((cluster.loop.now_s, count, is_taken))
        return is_taken

    takes, take_submission_tokens = [], RateLimits.take_submission_tokens
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(RateLimits, "take_submission_tokens", take_tokens)
        yield takes


def compute_largest_burst(takes, limit):
    """Return the capacity that a single token bucket would have needed."""
    debt = largest_debt = previous_s = 0
    for time_s, count, is_taken in takes:
        debt = max(debt - (time_s - previous_s) * limit / 60, 0) + count * is_taken
        largest_debt, previous_s = max(largest_debt, debt), time_s
    return largest_debt


def list_rate_entries(cluster, first_index):
    keys = {get_rate_key(cluster, name) for name in GATEWAY_NAMES}
    entries = (decode_record(record.data)[0] for record in cluster.log.records[first_index:])
    return [item for item in entries if isinstance(item, PutRecord) and item.key in keys]


def count_rate_entries(cluster, first_index):
    return Counter(entry.gateway for entry in list_rate_entries(cluster, first_index))


def store_tenants(cluster, *, count, limit):
    tenants = [
        replace(TENANT, name=f"t-{index}", tenant_id=index.to_bytes(16), requests_per_minute=limit)
        for index in range(count)
    ]
    keys = cluster.keys
    value = encrypt_tenants(tenants, Keyring(keys.gateway_secret, bytes))
    signer = {"network_id": keys.network_id, "operator_secret": keys.operator_secret}
    append_entry(cluster, sign_tenants(value, None, **signer))
    return tenants


def test_many_tenants_below_their_limits_never_wait_and_cost_no_entry_each():
    with start_network() as (cluster, _), record_takes(cluster) as takes:
        tenants = store_tenants(cluster, count=300, limit=100)
        first_index, calls = len(cluster.log.records), []
        for step in range(3):
            calls += [
                start_call(cluster, [step], gateway=GATEWAY_NAMES[index % 3], tenant=tenant)
                for index, tenant in enumerate(tenants)
            ]
            cluster.loop.run_for(rate_limits.WRITE_INTERVAL_S)
        assert {call.result()[0].status for call in calls} == {"certified"}
        assert [is_taken for _, _, is_taken in takes] == [True] * len(calls)
        assert count_rate_entries(cluster, first_index) == dict.fromkeys(GATEWAY_NAMES, 3)


@pytest.mark.parametrize("limit", [1, 7, 15, 120])
def test_simultaneous_bursts_get_exactly_the_limit(limit):
    with start_network() as (cluster, _):
        store_tenant(cluster, requests_per_minute=limit)
        start_s = cluster.loop.now_s
        calls = [
            start_bulk_call(cluster, [f"{name}-{index}" for index in range(limit)], gateway=name)
            for name in GATEWAY_NAMES
        ]
        counts = sum((count_statuses(cluster, call) for call in calls), Counter())
        assert counts.keys() == {"certified", 429}
        assert limit <= counts["certified"] <= limit * (1 + (cluster.loop.now_s - start_s) / 60)


def count_answers_while_gateways_stall(seed):
    random, calls = Random(seed), []
    with SimulatedCluster(seed, mean_latency_s=random.choice((0.01, 0.04, 0.08))) as cluster:
        for _ in range(5):
            cluster.add_node(None)
        assert Clients(cluster).wait_for_service(timeout_s=30)
        store_tenant(cluster, requests_per_minute=15)
        calls_per_second = random.choice((100, 400, 1000, 10000))
        for index, name in enumerate(random.sample(GATEWAY_NAMES * 30, 90)):
            calls.append(start_bulk_call(cluster, [index], gateway=name))
            cluster.loop.run_for(random.expovariate(calls_per_second))
        for _ in range(10):
            process = cluster.machines[random.choice(GATEWAY_NAMES)].process
            process.is_paused = True
            cluster.loop.run_for(random.uniform(0, 0.4))
            process.resume()
        counts = sum((count_statuses(cluster, call) for call in calls), Counter())
        assert counts.keys() == {"certified", 429}
        return counts["certified"]


@pytest.mark.parametrize("seed", [0, 1, 2, 3, 11])
def test_burst_gets_exactly_the_limit_while_gateways_stall(seed):
    assert 15 <= count_answers_while_gateways_stall(seed) <= 16


# After a long pause a light gateway has lost its source, and with it the rounds.
@pytest.mark.parametrize(
    ("gateway", "extra_pause_s"), [("gateway-0", 0), ("gateway-0", 12), ("gateway-2", 0)]
)
def test_paused_gateway_needs_no_snapshot(monkeypatch, gateway, extra_pause_s):
    monkeypatch.setattr(RateLimits, "_is_snapshot_due", lambda *_: False)
    with start_network() as (cluster, _):
        busy_tenant, idle_tenant = store_tenants(cluster, count=2, limit=100)
        cluster.loop.run_for(4)
        first_index, process = len(cluster.log.records), cluster.machines[gateway].process
        process.is_paused = True
        for step in range(4):
            request_ids = range(20 * step, 20 * step + 20)
            start_call(cluster, request_ids, gateway="gateway-1", tenant=busy_tenant)
            cluster.loop.run_for(0.3)
        assert count_rate_entries(cluster, first_index)["gateway-1"] >= 3
        cluster.loop.run_for(extra_pause_s)
        process.resume()
        cluster.loop.run_for(3)
        call = start_call(cluster, range(85), gateway=gateway, tenant=idle_tenant)
        assert count_statuses(cluster, call) == {"certified": 85}


@pytest.mark.parametrize("delay_ms", [2, 4, 6])
def test_gateways_do_not_both_give_way_to_each_others_claims(monkeypatch, delay_ms):
    """gateway-0 is granted its claim, but is too busy to spend it before gateway-1's arrives."""
    with start_network() as (cluster, _):
        store_tenant(cluster, requests_per_minute=15)
        cluster.loop.run_for(1)
        gateway = cluster.gateways[cluster.machines["gateway-0"].process]
        calls = [start_bulk_call(cluster, range(10))]
        while not gateway._rate_limits._claims:
            cluster.loop.run_for(0.0001)
        with monkeypatch.context() as patch:
            patch.setattr(gateway._requests._queues._event, "set", lambda: None)
            cluster.loop.run_for(delay_ms / 1000)
            calls.append(start_bulk_call(cluster, range(10, 30), gateway="gateway-1"))
            cluster.loop.run_for(0.1)
        gateway._requests._queues._event.set()
        counts = sum((count_statuses(cluster, call) for call in calls), Counter())
        assert counts == {"certified": 15, 429: 15}


def test_concurrent_bursts_get_exactly_the_limit():
    with start_network() as (cluster, _):
        random = Random(0)
        for index, tenant in enumerate(store_tenants(cluster, count=12, limit=15)):
            cluster.loop.run_for(1)
            calls = []
            for step in range(9):
                request_ids, gateway = range(10 * step, 10 * step + 10), GATEWAY_NAMES[step % 3]
                calls.append(start_bulk_call(cluster, request_ids, gateway=gateway, tenant=tenant))
                cluster.loop.run_for(random.expovariate(random.choice((100, 400, 2_000))))
            counts = sum((count_statuses(cluster, call) for call in calls), Counter())
            assert counts == {"certified": 15, 429: 75}, index


def test_flood_gets_the_limit_at_a_bounded_number_of_entries():
    with start_network() as (cluster, _), record_takes(cluster) as takes:
        store_tenant(cluster, requests_per_minute=120)
        first_index = len(cluster.log.records)
        for step in range(600):
            start_bulk_call(cluster, [step], gateway=GATEWAY_NAMES[step % 3], wait_ms=0)
            cluster.loop.run_for(1 / 30)
        assert compute_largest_burst(takes, 120) <= 120
        assert sum(is_taken for _, _, is_taken in takes) >= 120 + 38
        max_count = 20 / rate_limits.MIN_WRITE_INTERVAL_S + 1
        assert max(count_rate_entries(cluster, first_index).values()) <= max_count


@pytest.mark.parametrize("downtime_s", [0, 15])
def test_tokens_that_a_crashed_gateway_may_have_spent_stay_spent(downtime_s):
    with start_network() as (cluster, _), record_takes(cluster) as takes:
        store_tenant(cluster, requests_per_minute=100)
        machine = cluster.machines["gateway-1"]
        start_call(cluster, range(100), gateway=machine.name)
        while not any(is_taken for _, _, is_taken in takes):
            cluster.loop.run_for(0.001)
        machine.process.crash()
        for step in range(40):
            if step == 2 * downtime_s:
                cluster.start_machine(machine)
            start_bulk_call(cluster, [f"{step}-{index}" for index in range(20)], wait_ms=0)
            cluster.loop.run_for(0.5)
        assert compute_largest_burst(takes, 100) <= 100
        assert sum(count * is_taken for _, count, is_taken in takes) > 100


def test_unreachable_gateway_withholds_only_its_hold():
    with start_network() as (cluster, _):
        store_tenant(cluster, requests_per_minute=100)
        cluster.machines["gateway-1"].process.is_paused = True
        assert count_statuses(cluster, start_call(cluster, range(100))) == {429: 100}
        assert count_statuses(cluster, start_call(cluster, range(90))) == {"certified": 90}


def test_shutdown_costs_no_tokens():
    with start_network() as (cluster, _):
        store_tenant(cluster, requests_per_minute=100)
        process = cluster.machines["gateway-1"].process
        process.start_task(cluster.gateways[process]._rate_limits.release_holds())
        cluster.loop.run_for(0.1)
        process.crash()
        assert count_statuses(cluster, start_call(cluster, range(100))) == {"certified": 100}


@pytest.mark.parametrize("seed", range(4))
def test_bursts_keep_to_the_limit_under_faults(seed):
    async def send_bursts():
        for step in range(10**6):
            await asyncio.sleep(random.expovariate(5))
            machine = random.choice(cluster.list_machines("gateway"))
            if machine.process.is_alive and machine.process in cluster.frontends:
                request_ids = [f"{step}-{index}" for index in range(random.choice((1, 2, 5, 40)))]
                start = random.choice((start_call, start_bulk_call))
                start(cluster, request_ids, gateway=machine.name, wait_ms=0)

    fault_names = (
        "crash_replica",
        "pause_replica",
        "partition_network",
        "cut_links",
        "disturb_log",
    )
    with (
        SimulatedCluster(seed, gateway_count=3, light_gateway_count=2) as cluster,
        record_takes(cluster) as takes,
    ):
        for _ in range(10):
            cluster.add_node()
        assert Clients(cluster).wait_for_service(timeout_s=30)
        takes.clear()
        store_tenant(cluster, requests_per_minute=120)
        random, driver = cluster.loop.create_random("bursts"), cluster.create_process("a", "driver")
        faults = driver.start_task(
            FaultInjector(cluster).run(fault_names, faults_per_second=0.5, mean_duration_s=2)
        )
        driver.start_task(send_bursts())
        cluster.loop.run_for(30)
        faults.cancel()
        cluster.loop.run_for(1)
        assert cluster.loop.errors == []
        # The gateways' estimates of log time differ, by far less than the refill of one token.
        assert 100 <= compute_largest_burst(takes, 120) <= 121


def test_lagging_clock_forgives_no_debt():
    records = {"other": StoredRecord(1, RateRecord(5_000_000, {b"id": CAPACITY_US}, {}, 0))}
    names = {"own", "other"}
    view = SharedBuckets("own", records, listed_names=names, tenant_ids=[b"id"], now_us=0)
    assert view.get_debt_us(b"id", 5_000_000) == CAPACITY_US


def test_claims_for_unknown_tenants_cost_no_work():
    holds = dict.fromkeys([b"known", b"unknown"], TokenHold(1, 1, 0))
    records = {"other": StoredRecord(1, RateRecord(0, {}, holds, 0))}
    names = {"own", "other"}
    view = SharedBuckets("own", records, listed_names=names, tenant_ids=[b"known"], now_us=0)
    assert list(view.claims) == [b"known"]


def test_claims_do_not_republish_the_other_tenants_buckets():
    with start_network() as (cluster, _):
        tenants = store_tenants(cluster, count=300, limit=2)
        for tenant in tenants:
            start_call(cluster, ["id"], tenant=tenant)
        cluster.loop.run_for(5)
        first_index = len(cluster.log.records)
        for step in range(6):
            start_call(cluster, [step], gateway=GATEWAY_NAMES[step % 3], tenant=tenants[step])
            cluster.loop.run_for(1)
        sizes_bytes = [len(entry.value) for entry in list_rate_entries(cluster, first_index)]
        assert len(sizes_bytes) > 6
        assert max(sizes_bytes) < 200


@pytest.mark.parametrize("names", [GATEWAY_NAMES[1:2], GATEWAY_NAMES[2:], GATEWAY_NAMES])
def test_restarted_gateways_remember_an_empty_bucket(names):
    with start_network() as (cluster, _):
        spent, unused = store_tenants(cluster, count=2, limit=20)
        assert count_statuses(cluster, start_call(cluster, range(20), tenant=spent)) == {
            "certified": 20
        }
        cluster.loop.run_for(4)
        for name in names:
            cluster.machines[name].process.crash()
        cluster.loop.run_for(0.1)
        for name in names:
            cluster.start_machine(cluster.machines[name])
        cluster.loop.run_for(6)
        calls = [
            start_call(cluster, range(100, 110), gateway=names[0], tenant=tenant)
            for tenant in (spent, unused)
        ]
        assert count_statuses(cluster, calls[0]) == {429: 10}
        # Only a gateway that has kept running knows which bucket was empty.
        expected_status = 429 if names == GATEWAY_NAMES else "certified"
        assert count_statuses(cluster, calls[1]) == {expected_status: 10}


def test_submission_waits_for_the_snapshot_of_a_gateway_that_has_missed_records():
    with start_network() as (cluster, _):
        spent, unused = store_tenants(cluster, count=2, limit=20)
        start_call(cluster, range(20), tenant=spent)
        cluster.loop.run_for(4)
        process = cluster.machines["gateway-1"].process
        limits = cluster.gateways[process]._rate_limits
        limits._buckets = SharedBuckets("", {}, listed_names=set(), tenant_ids=(), now_us=0)
        process.call_soon(limits._load_records)
        call = start_call(cluster, range(10), gateway="gateway-1", tenant=unused)
        assert count_statuses(cluster, call) == {"certified": 10}
