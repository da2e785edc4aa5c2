"""Bulk items, atomic calls and rate limits, in the simulator."""

from collections import Counter
from contextlib import aclosing

import pytest

from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import start_network, store_tenant
from tests.simulation.clients import TENANT, Clients
from tests.simulation.cluster import SimulatedCluster
from tests.simulation.loop import CURRENT_PROCESS
from venire.feed.errors import OverloadedError
from venire.gateway.admission import detached_calls
from venire.gateway.admission.unappended import UnappendedRequests
from venire.gateway.executor import scheduler
from venire.gateway.source.calls import RemoteCalls
from venire.protocol.api import Submission
from venire.protocol.certificate import Reply
from venire.protocol.entries import Accept, decode_record
from venire.protocol.messages import Task
from venire.protocol.requests import compute_request_key


@pytest.fixture
def network():
    """gateway-2 is a light gateway."""
    with start_network() as network:
        yield network


def start_call(
    cluster, request_ids, *, gateway="gateway-0", deadline_ms=None, tenant=TENANT, **options
):
    """Without `options`, it is a tensor call."""

    async def collect_results():
        submissions = [Submission(str(item), "text", deadline_ms) for item in request_ids]
        chunks = cluster.frontends[process].submit_requests(
            tenant, submissions, **{"wait_ms": None, "is_bulk": False, **options}
        )
        async with aclosing(chunks):
            return [result async for chunk in chunks for _, result in chunk]

    process = cluster.machines[gateway].process
    return process.start_task(collect_results())


def start_bulk_call(cluster, request_ids, **options):
    return start_call(cluster, request_ids, is_bulk=True, is_atomic=False, **options)


def count_statuses(cluster, call):
    assert cluster.loop.run_until(call.done, timeout_s=30)
    return Counter(
        item.status if isinstance(item, Reply) else item.http_status for item in call.result()
    )


def count_bound_requests(cluster, request_ids):
    entries = (decode_record(record.data)[0] for record in cluster.log.records)
    keys = {key for entry in entries if isinstance(entry, Accept) for key in entry.request_keys}
    return sum(compute_request_key(TENANT.tenant_id, str(item)) in keys for item in request_ids)


def block_tasks(cluster):
    """Return a function that ends the block."""
    is_blocked = [True]
    cluster.loop.intercept_messages(Task, lambda _, __, task: [] if is_blocked else [task])
    return is_blocked.clear


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])
def test_waiting_bulk_items_are_bound_on_arrival_and_outlive_their_call(network, gateway):
    cluster, clients = network
    unblock_tasks = block_tasks(cluster)
    call = start_bulk_call(cluster, range(20), gateway=gateway)
    cluster.loop.run_for(0.3)
    assert count_bound_requests(cluster, range(20)) == 20
    call.cancel()
    unblock_tasks()
    read = call_gateway(clients, cluster.machines["gateway-1"], "19", wait_ms=15_000)
    assert read.get_status() == "certified"


def test_bulk_items_without_a_quorum_are_refused_rather_than_shed(network):
    cluster, _ = network
    for machine in cluster.list_machines("node"):
        machine.process.is_paused = True
    call = start_bulk_call(cluster, range(3), deadline_ms=800)
    assert count_statuses(cluster, call) == {"refused": 3}


def test_bulk_items_that_outwait_their_deadline_before_admission_get_429(network, monkeypatch):
    cluster, _ = network
    service = cluster.gateways[cluster.machines["gateway-0"].process]._requests
    with monkeypatch.context() as patch:
        patch.setattr(service._queues._event, "set", lambda: None)
        call = start_bulk_call(cluster, range(50), deadline_ms=1_000)
        cluster.loop.run_for(5)
    # Serving the reads first, as a long queue of submissions does, must not change the results.
    groups = service._queues._groups.pop(TENANT.tenant_id)
    service._queues._event.set()
    cluster.loop.run_for(1)
    service._queues._groups[TENANT.tenant_id] = groups
    service._queues._event.set()
    assert count_statuses(cluster, call) == {429: 50}


def test_bulk_backlog_leaves_memory_for_the_tenants_interactive_requests(network, monkeypatch):
    cluster, clients = network
    monkeypatch.setattr(scheduler, "_MAX_SIZE_BYTES", 100_000)
    block_tasks(cluster)
    for request_ids, expected_status in ((range(30), "pending"), (range(30, 60), 429)):
        call = start_bulk_call(cluster, request_ids, wait_ms=0)
        assert count_statuses(cluster, call) == {expected_status: 30}
    operation = call_gateway(clients, cluster.machines["gateway-0"], "id", "text", wait_ms=0)
    assert operation.get_status() == "pending"


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])
@pytest.mark.parametrize("is_bulk", [False, True])
def test_rate_limited_call_takes_nothing_and_passes_after_retry_after(network, gateway, is_bulk):
    cluster, _ = network
    options = {"gateway": gateway, "is_bulk": is_bulk}
    store_tenant(cluster, requests_per_minute=120)
    assert count_statuses(cluster, start_call(cluster, range(110), **options)) == {"certified": 110}
    # Half of its texts are retries, which need no tokens.
    call = start_call(cluster, range(90, 130), **options)
    assert count_statuses(cluster, call) == {429: 40}
    [retry_after_s] = {error.retry_after_s for error in call.result()}
    assert retry_after_s <= 6
    cluster.loop.run_for(retry_after_s)
    assert count_bound_requests(cluster, range(110, 130)) == 0
    call = start_call(cluster, range(90, 130), **options)
    assert count_statuses(cluster, call) == {"certified": 40}


def test_call_that_can_never_fit_the_rate_limit_is_told_so(network):
    cluster, _ = network
    store_tenant(cluster, requests_per_minute=10)
    assert count_statuses(cluster, call := start_call(cluster, range(11))) == {429: 11}
    assert "can never fit" in str(call.result()[0])
    assert count_statuses(cluster, start_call(cluster, range(10))) == {"certified": 10}


def test_call_with_a_bound_text_gets_no_429(network, monkeypatch):
    cluster, clients = network
    monkeypatch.setattr(UnappendedRequests, "_is_overloaded", lambda *_: True)
    block_tasks(cluster)
    call = start_call(cluster, range(3), deadline_ms=1_000)
    cluster.loop.run_for(0.1)
    clients.start_operation(cluster.machines["gateway-0"], "1", "text", wait_ms=0)
    assert count_statuses(cluster, call) == {"refused": 3}


@pytest.mark.parametrize("is_cancelled", [False, True], ids=["retries", "cancelled"])
def test_unused_tokens_are_returned(network, is_cancelled):
    cluster, _ = network
    store_tenant(cluster, requests_per_minute=600)
    call = start_call(cluster, range(200)) if is_cancelled else start_bulk_call(cluster, [0] * 200)
    if is_cancelled:
        service = cluster.gateways[cluster.machines["gateway-0"].process]._requests
        while not (service._groups or call.done()):
            cluster.loop.run_for(0.001)
        call.cancel()
    cluster.loop.run_for(1)
    call = start_call(cluster, range(1_000, 1_580), gateway="gateway-1", wait_ms=0, is_bulk=True)
    assert 429 not in count_statuses(cluster, call)


def test_light_gateways_retry_does_not_get_the_429_of_its_sources_request(network, monkeypatch):
    cluster, clients = network
    source, _, light = cluster.list_machines("gateway")
    monkeypatch.setattr(UnappendedRequests, "_is_overloaded", lambda *_: True)
    # The lookup reports a binding that the source has yet to see.
    monkeypatch.setattr(RemoteCalls, "is_bound", lambda *_: CURRENT_PROCESS.get() is light.process)
    block_tasks(cluster)
    first = clients.start_operation(source, "id", "text", deadline_ms=1_000)
    cluster.loop.run_for(0.1)
    retry = call_gateway(clients, light, "id", "text")
    assert (first.error, retry.get_status()) == (OverloadedError, "UnavailableError")


def test_bulk_items_that_await_their_admission_outlive_their_call(network, monkeypatch):
    cluster, _ = network
    service = cluster.gateways[cluster.machines["gateway-0"].process]._requests
    with monkeypatch.context() as patch:
        patch.setattr(service._queues._event, "set", lambda: None)
        call = start_bulk_call(cluster, range(20))
        cluster.loop.run_for(0.1)
        call.cancel()
        cluster.loop.run_for(0.1)
    service._queues._event.set()
    cluster.loop.run_for(1)
    assert count_bound_requests(cluster, range(20)) == 20


def test_bulk_items_beyond_the_capacity_get_429_instead_of_refusals():
    with SimulatedCluster(gateway_count=1, max_commits_per_second=1) as cluster:
        for _ in range(10):
            cluster.add_node()
        if not Clients(cluster).wait_for_service(timeout_s=30):
            raise TimeoutError("no service")
        counts = count_statuses(cluster, start_bulk_call(cluster, range(1_000), deadline_ms=1_500))
    assert counts["refused"] <= 50, counts


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])
def test_disconnect_binds_the_bulk_items_behind_a_backlog(network, gateway):
    cluster, _ = network
    block_tasks(cluster)
    call = start_bulk_call(cluster, range(1_000), gateway=gateway, deadline_ms=3_000)
    cluster.loop.run_for(0.3)
    assert 0 < count_bound_requests(cluster, range(1_000)) < 1_000
    call.cancel()
    cluster.loop.run_for(0.2)
    assert count_bound_requests(cluster, range(1_000)) == 1_000


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])
def test_disconnect_drops_the_texts_of_a_large_atomic_call(network, gateway):
    cluster, _ = network
    unblock_tasks = block_tasks(cluster)
    call = start_call(cluster, range(100), gateway=gateway, is_bulk=True)
    cluster.loop.run_for(0.3)
    call.cancel()
    cluster.loop.run_for(0.2)
    unblock_tasks()
    cluster.loop.run_for(5)
    assert count_bound_requests(cluster, range(100)) == 0
    call = start_call(cluster, range(100), gateway=gateway, is_bulk=True)
    assert count_statuses(cluster, call) == {"certified": 100}


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])
@pytest.mark.parametrize("text_count", [1, 20])
def test_retry_outlives_the_first_call(network, monkeypatch, gateway, text_count):
    cluster, _ = network
    service = cluster.gateways[cluster.machines[gateway].process]._requests
    unblock_tasks = block_tasks(cluster)
    first_call = start_call(cluster, range(text_count), gateway=gateway)
    cluster.loop.run_for(0.1)
    with monkeypatch.context() as patch:
        patch.setattr(service._queues._event, "set", lambda: None)
        retry = start_call(cluster, range(text_count), gateway=gateway)
        cluster.loop.run_for(0.1)
        first_call.cancel()
        cluster.loop.run_for(0.1)
    service._queues._event.set()
    unblock_tasks()
    assert count_statuses(cluster, retry) == {"certified": text_count}


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])
def test_bulk_item_binds_the_waiting_request_with_its_id(network, gateway):
    cluster, _ = network
    block_tasks(cluster)
    start_call(cluster, range(20), gateway=gateway)
    cluster.loop.run_for(0.1)
    start_bulk_call(cluster, range(10), gateway=gateway)
    cluster.loop.run_for(0.3)
    assert count_bound_requests(cluster, range(10)) == 10


def test_queued_items_of_ended_calls_have_a_memory_limit(network, monkeypatch):
    cluster, _ = network
    service = cluster.gateways[cluster.machines["gateway-0"].process]._requests
    monkeypatch.setattr(detached_calls, "_MAX_SIZE_BYTES", 20_000)
    for request_ids in (range(20), range(20, 40)):
        with monkeypatch.context() as patch:
            patch.setattr(service._queues._event, "set", lambda: None)
            call = start_bulk_call(cluster, request_ids)
            cluster.loop.run_for(0.1)
            call.cancel()
            cluster.loop.run_for(0.1)
        service._queues._event.set()
        cluster.loop.run_for(1)
        assert count_bound_requests(cluster, request_ids) == 10


def test_tensor_call_that_binds_a_waiting_request_is_not_shed(network, monkeypatch):
    cluster, _ = network
    block_tasks(cluster)
    monkeypatch.setattr(UnappendedRequests, "_is_overloaded", lambda *_: True)
    start_call(cluster, ["shared"], deadline_ms=2_000)
    cluster.loop.run_for(0.1)
    call = start_call(cluster, ["shared", "new"], deadline_ms=1_000)
    assert count_statuses(cluster, call) == {"refused": 2}


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])
@pytest.mark.parametrize("is_cancelled", [False, True], ids=["open", "cancelled"])
@pytest.mark.parametrize("is_atomic", [False, True], ids=["bulk", "atomic"])
def test_erasure_rejects_items_that_await_their_admission(
    network, monkeypatch, gateway, is_cancelled, is_atomic
):
    cluster, _ = network
    service = cluster.gateways[cluster.machines[gateway].process]._requests
    with monkeypatch.context() as patch:
        patch.setattr(service._queues._event, "set", lambda: None)
        call = start_call(cluster, range(20), gateway=gateway, is_bulk=True, is_atomic=is_atomic)
        cluster.loop.run_for(0.1)
        if is_cancelled:
            call.cancel()
        store_tenant(cluster, erased_before_ms=cluster.read_header().time_ms + 1)
    service._queues._event.set()
    cluster.loop.run_for(1)
    assert count_bound_requests(cluster, range(20)) == 0
    assert is_cancelled or count_statuses(cluster, call) == {429: 20}


def test_erasure_rejects_only_calls_that_were_authenticated_before_it(network):
    cluster, _ = network
    store_tenant(cluster, erased_before_ms=cluster.read_header().time_ms + 1)
    [tenant] = cluster.gateways[cluster.machines["gateway-0"].process].tenant_directory.tenants
    assert count_statuses(cluster, start_call(cluster, ["id"])) == {429: 1}
    assert count_statuses(cluster, start_call(cluster, ["id"], tenant=tenant)) == {"certified": 1}
