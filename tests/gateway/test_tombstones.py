"""Deletions of unbound IDs, in the simulator. gateway-2 is a light gateway."""

from collections import Counter

import pytest

from tests.gateway.test_admission import block_tasks, count_statuses, start_bulk_call, start_call
from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import start_network, store_tenant
from tests.gateway.test_usage import read_request_count
from tests.simulation.clients import TENANT
from tests.simulation.storage import LogConnection
from venire.archive.erasure import unbound_keys
from venire.feed.errors import OverloadedError, PrunedError, UnknownRequestError
from venire.feed.messages import LookUpKeys
from venire.log.interface import LogUnavailableError
from venire.protocol.entries import Accept, decode_record


@pytest.fixture
def network():
    with start_network(3) as network:
        yield network


def delete_requests(cluster, request_ids, gateway="gateway-1"):
    """Count the types of the errors. None stands for 204."""
    process = cluster.machines[gateway].process
    erase_request = cluster.frontends[process].erase_request
    tasks = [process.start_task(erase_request(TENANT, str(item))) for item in request_ids]
    assert cluster.loop.run_until(lambda: all(task.done() for task in tasks), timeout_s=20)
    return Counter(task.exception() and type(task.exception()) for task in tasks)


def assert_tombstone(network, request_id):
    cluster, clients = network
    for machine in cluster.list_machines("gateway"):
        assert call_gateway(clients, machine, request_id).error is PrunedError
        assert call_gateway(clients, machine, request_id, "text").error is PrunedError


@pytest.mark.parametrize(
    ("holder", "gateway"),
    [("gateway-0", "gateway-1"), ("gateway-1", "gateway-2"), ("gateway-2", "gateway-1")],
)
def test_deletion_at_another_gateway_reaches_a_bulk_item_behind_a_backlog(network, holder, gateway):
    cluster, _ = network
    unblock_tasks = block_tasks(cluster)
    call = start_bulk_call(cluster, range(1_000), gateway=holder, deadline_ms=3_000)
    cluster.loop.run_for(0.3)
    assert delete_requests(cluster, [999], gateway) == {None: 1}
    call.cancel()
    unblock_tasks()
    cluster.loop.run_for(5)
    assert_tombstone(network, "999")


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])
def test_deletion_reaches_a_bulk_item_that_awaits_its_admission(network, monkeypatch, gateway):
    cluster, _ = network
    service = cluster.gateways[cluster.machines[gateway].process]._requests
    with monkeypatch.context() as patch:
        patch.setattr(service._queues._event, "set", lambda: None)
        call = start_bulk_call(cluster, range(3), gateway=gateway)
        cluster.loop.run_for(0.1)
        assert delete_requests(cluster, [1], gateway) == {None: 1}
    service._queues._event.set()
    assert count_statuses(cluster, call) == {"certified": 2, 410: 1}
    assert_tombstone(network, "1")


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-1", "gateway-2"])
def test_deletion_reaches_a_waiting_request(network, gateway):
    cluster, _ = network
    unblock_tasks = block_tasks(cluster)
    call = start_call(cluster, ["id"], gateway=gateway, deadline_ms=20_000)
    cluster.loop.run_for(0.1)
    assert delete_requests(cluster, ["id"]) == {None: 1}
    unblock_tasks()
    assert count_statuses(cluster, call) == {410: 1}
    cluster.loop.run_for(1)
    assert not cluster.gateways[cluster.machines[gateway].process].driver.requests
    assert_tombstone(network, "id")


def test_binding_that_precedes_the_tombstone_is_erased(network, monkeypatch):
    async def reorder_accepts(connection, data):
        if isinstance(entry := decode_record(data)[0], Accept):
            if entry.gateway == "gateway-0":
                records.append(data)
                raise LogUnavailableError("no confirmation")
            cluster.log.append_record(records[0])
        await append(connection, data)

    (cluster, _), records, append = network, [], LogConnection.append
    with monkeypatch.context() as patch:
        patch.setattr(LogConnection, "append", reorder_accepts)
        start_bulk_call(cluster, ["id"])
        cluster.loop.run_for(0.1)
        assert delete_requests(cluster, ["id"]) == {None: 1}
    cluster.loop.run_for(5)
    assert_tombstone(network, "id")


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])
def test_id_that_no_gateway_holds_stays_unused(network, gateway):
    cluster, clients = network
    assert delete_requests(cluster, range(1_100), gateway) == {UnknownRequestError: 1_100}
    assert call_gateway(clients, cluster.machines["gateway-0"], "1099", "text").has_outcome()


def test_deletion_reaches_a_submission_that_awaits_its_lookup(network):
    cluster, _ = network
    cluster.loop.intercept_messages(LookUpKeys, lambda *_: [])
    call = start_bulk_call(cluster, ["id"], gateway="gateway-2")
    cluster.loop.run_for(0.05)
    assert delete_requests(cluster, ["id"]) == {None: 1}
    assert count_statuses(cluster, call) == {410: 1}


@pytest.mark.parametrize("holder", ["gateway-0", "gateway-2"])
def test_deletion_reaches_a_request_at_a_paused_gateway(network, holder):
    cluster, _ = network
    process, unblock_tasks = cluster.machines[holder].process, block_tasks(cluster)
    call = start_call(cluster, ["id"], gateway=holder, deadline_ms=60_000)
    cluster.loop.run_for(0.1)
    process.is_paused = True
    assert delete_requests(cluster, ["id"]) == {None: 1}
    unblock_tasks()
    process.resume()
    assert count_statuses(cluster, call).keys() <= {410, 503}
    cluster.loop.run_for(5)
    assert_tombstone(network, "id")


def test_gateway_catches_up_with_tombstones_and_bills_none(network):
    cluster, _ = network
    store_tenant(cluster)
    first_count, machine = read_request_count(cluster), cluster.machines["gateway-0"]
    machine.process.crash()
    assert delete_requests(cluster, range(1_100)) == {None: 1_100}
    cluster.start_machine(machine)
    assert read_request_count(cluster) == first_count
    assert not list(cluster.read_tables("gateway-0").payload_gaps.scan())
    assert_tombstone(network, "1099")


def test_tombstones_count_against_the_limit_of_reads(network):
    cluster, _ = network
    store_tenant(cluster, requests_per_minute=1)
    assert delete_requests(cluster, range(15)) == {UnknownRequestError: 15}
    cluster.machines["gateway-2"].process.crash()
    assert delete_requests(cluster, range(15)) == {None: 10, OverloadedError: 5}


def test_deletions_do_not_queue_for_queries_while_a_gateway_is_down(network, monkeypatch):
    cluster, _ = network
    monkeypatch.setattr(unbound_keys, "MAX_QUERY_KEY_COUNT", 2)
    cluster.machines["gateway-2"].process.crash()
    cluster.loop.run_for(5)
    start_time_s = cluster.loop.now_s
    assert delete_requests(cluster, range(12)) == {None: 12}
    assert cluster.loop.now_s - start_time_s < 8


def test_deletion_behind_a_query_to_a_hung_gateway_takes_at_most_7_s(network):
    cluster, _ = network
    cluster.loop.run_for(6)
    process = cluster.machines["gateway-1"].process
    cluster.machines["gateway-0"].process.is_paused = True
    process.start_task(cluster.frontends[process].erase_request(TENANT, "first"))
    cluster.loop.run_for(0.2)
    start_time_s = cluster.loop.now_s
    assert delete_requests(cluster, ["second"]) == {None: 1}
    assert cluster.loop.now_s - start_time_s < 7.5
