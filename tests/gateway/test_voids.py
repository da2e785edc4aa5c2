"""Erasures of unbound requests, in the simulator. gateway-2 is a light gateway."""

import pytest

from tests.gateway.erasures import (
    assert_erased,
    delete_requests,
    hold_submission,
    start_deletion,
    void_tenant,
)
from tests.gateway.test_admission import (
    block_tasks,
    count_bound_requests,
    count_statuses,
    start_bulk_call,
    start_call,
)
from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import (
    change_policy,
    start_network,
    store_tenant,
)
from tests.gateway.test_usage import read_request_count
from tests.simulation.clients import TENANT
from tests.simulation.sockets import read_message_type
from tests.simulation.storage import LogConnection
from venire.feed.errors import OverloadedError, UnavailableError, UnknownRequestError
from venire.feed.messages import LookUpKeys
from venire.protocol import limits
from venire.protocol.entries import Void, decode_record
from venire.protocol.requests import compute_request_key

GATEWAY_NAMES = ["gateway-0", "gateway-1", "gateway-2"]


@pytest.fixture
def network():
    with start_network() as network:
        yield network


def assert_voided(network, request_id):
    """Every gateway answers 410, and no replica has stored the text."""
    cluster, _ = network
    assert_erased(network, request_id)
    ledger = cluster.archives[cluster.machines["gateway-0"].process].follower.ledger
    state = ledger.requests.get_state(compute_request_key(TENANT.tenant_id, request_id))
    for machine in cluster.list_machines("signer"):
        bitmap = cluster.read_tables(machine.name).dropped_items[state.accept_position]
        assert int.from_bytes(bitmap, "little") >> state.accept_index & 1


def hold_forgotten_submission(network, request_id):
    """Like `hold_submission`, with a restart of the gateway afterward."""
    (cluster, clients), record = network, hold_submission(network, request_id)
    (machine := cluster.machines["gateway-0"]).process.crash()
    cluster.loop.run_for(0.1)
    cluster.start_machine(machine)
    assert clients.wait_for_service(timeout_s=15)
    return record


@pytest.mark.parametrize("is_restarted", [False, True])
def test_deletion_covers_a_write_in_a_paused_etcd(network, is_restarted):
    cluster, _ = network
    record = (hold_forgotten_submission if is_restarted else hold_submission)(network, "id")
    assert delete_requests(cluster, ["id"]) == {UnknownRequestError: 1}
    cluster.log.append_record(record)
    cluster.loop.run_for(3)
    assert_voided(network, "id")


@pytest.mark.parametrize("is_same_tenant", [True, False])
def test_erasure_of_a_tenant_covers_its_late_write_only(network, is_same_tenant):
    cluster, clients = network
    record = hold_forgotten_submission(network, "late")
    void_tenant(cluster, TENANT.tenant_id if is_same_tenant else b"t" * 16)
    cluster.log.append_record(record)
    cluster.loop.run_for(3)
    machine = cluster.machines["gateway-2"]
    if is_same_tenant:
        assert_voided(network, "late")
    else:
        assert call_gateway(clients, machine, "late").reply.text == "text"
    assert call_gateway(clients, machine, "new", "text").reply.status == "certified"


@pytest.mark.parametrize("holder", GATEWAY_NAMES)
def test_deletion_reaches_a_waiting_request_and_not_the_rest_of_its_batch(network, holder):
    cluster, _ = network
    unblock_tasks = block_tasks(cluster)
    calls = [start_call(cluster, [item], gateway=holder, deadline_ms=20_000) for item in "ab"]
    cluster.loop.run_for(0.1)
    assert delete_requests(cluster, ["a"]) == {UnknownRequestError: 1}
    unblock_tasks()
    assert [count_statuses(cluster, call) for call in calls] == [{410: 1}, {"certified": 1}]
    assert_voided(network, "a")


@pytest.mark.parametrize(
    ("holder", "gateway"),
    [
        ("gateway-0", "gateway-0"),
        ("gateway-0", "gateway-1"),
        ("gateway-1", "gateway-2"),
        ("gateway-2", "gateway-1"),
        ("gateway-2", "gateway-2"),
    ],
)
def test_deletion_reaches_a_bulk_item_behind_a_backlog(network, holder, gateway):
    cluster, _ = network
    unblock_tasks = block_tasks(cluster)
    call = start_bulk_call(cluster, range(1_000), gateway=holder, deadline_ms=3_000)
    cluster.loop.run_for(0.3)
    assert delete_requests(cluster, [999], gateway) == {UnknownRequestError: 1}
    call.cancel()
    unblock_tasks()
    cluster.loop.run_for(5)
    assert_voided(network, "999")


def test_deletion_reaches_a_submission_that_awaits_its_lookup(network):
    cluster, _ = network
    cluster.loop.intercept_messages(LookUpKeys, lambda *_: [])
    call = start_bulk_call(cluster, ["id"], gateway="gateway-2")
    cluster.loop.run_for(0.05)
    delete_requests(cluster, ["id"])
    assert count_statuses(cluster, call) == {410: 1}


@pytest.mark.parametrize("gateway", ["gateway-0", "gateway-2"])
def test_deletion_reaches_a_bulk_item_that_awaits_its_admission(network, monkeypatch, gateway):
    cluster, _ = network
    service = cluster.gateways[cluster.machines[gateway].process]._requests
    with monkeypatch.context() as patch:
        patch.setattr(service._queues._event, "set", lambda: None)
        call = start_bulk_call(cluster, range(3), gateway=gateway)
        cluster.loop.run_for(0.1)
        assert delete_requests(cluster, [1], gateway) == {UnknownRequestError: 1}
    service._queues._event.set()
    assert count_statuses(cluster, call) == {"certified": 2, 410: 1}
    assert_voided(network, "1")


def test_binding_that_precedes_the_void_is_erased(network, monkeypatch):
    async def append_after_binding(connection, data):
        if isinstance(decode_record(data)[0], Void):
            cluster.log.append_record(record)
        await append(connection, data)

    (cluster, _), record, append = network, hold_submission(network, "id"), LogConnection.append
    monkeypatch.setattr(LogConnection, "append", append_after_binding)
    assert delete_requests(cluster, ["id"]) == {None: 1}
    cluster.loop.run_for(5)
    assert_erased(network, "id")


@pytest.mark.parametrize("holder", ["gateway-0", "gateway-2"])
@pytest.mark.parametrize("pause_s", [0, 6])
@pytest.mark.parametrize("is_tenant_erased", [False, True])
def test_erasure_reaches_a_request_at_a_paused_gateway(network, holder, pause_s, is_tenant_erased):
    cluster, _ = network
    process, unblock_tasks = cluster.machines[holder].process, block_tasks(cluster)
    call = start_call(cluster, ["id"], gateway=holder, deadline_ms=60_000)
    cluster.loop.run_for(0.1)
    process.is_paused = True
    if is_tenant_erased:
        void_tenant(cluster)
    else:
        assert delete_requests(cluster, ["id"]) == {UnknownRequestError: 1}
    cluster.loop.run_for(pause_s)
    unblock_tasks()
    process.resume()
    assert count_statuses(cluster, call).keys() <= {410, 503}
    cluster.loop.run_for(5)
    assert_voided(network, "id")


@pytest.mark.parametrize("holder", GATEWAY_NAMES)
def test_erasure_of_a_tenant_covers_its_waiting_request(network, holder):
    cluster, _ = network
    unblock_tasks = block_tasks(cluster)
    call = start_call(cluster, ["id"], gateway=holder, deadline_ms=60_000)
    cluster.loop.run_for(0.1)
    assert count_bound_requests(cluster, ["id"]) == 0
    void_tenant(cluster)
    unblock_tasks()
    assert count_statuses(cluster, call) == {410: 1}
    assert not cluster.gateways[cluster.machines[holder].process].driver.requests
    assert_voided(network, "id")


def test_gateway_catches_up_with_voids_and_bills_none(network):
    cluster, clients = network
    store_tenant(cluster)
    first_count, machine = read_request_count(cluster), cluster.machines["gateway-0"]
    machine.process.crash()
    assert delete_requests(cluster, range(1_100)) == {UnknownRequestError: 1_100}
    cluster.start_machine(machine)
    assert read_request_count(cluster) == first_count
    assert call_gateway(clients, machine, "1099", "text").reply.status == "certified"


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])
def test_deletion_of_an_unbound_id_needs_the_upgrade_of_the_rules(gateway):
    with start_network(3) as network:
        cluster, _ = network
        record, deletion = hold_submission(network, "id"), start_deletion(cluster, "id", gateway)
        assert cluster.loop.run_until(deletion.done, timeout_s=5)
        with pytest.raises(UnavailableError, match="venire admin policy upgrade"):
            deletion.result()
        change_policy(cluster, rules_version=4)
        assert delete_requests(cluster, ["id"], gateway) == {UnknownRequestError: 1}
        cluster.log.append_record(record)
        position = cluster.log.get_end_position()
        cluster.loop.run_for(1)
        assert not cluster.read_tables("gateway-0").entries[position].is_valid


def test_id_stays_free_even_at_a_gateway_whose_rounds_are_late(network):
    cluster, clients = network
    light = cluster.machines["gateway-2"]

    def delay_rounds(source, destination, frame):
        is_delayed = destination.name == light.name and read_message_type(frame) == "FeedRound"
        return [(frame, 0.4 * is_delayed)]

    cluster.loop.frame_filters.append(delay_rounds)
    assert delete_requests(cluster, range(300)) == {UnknownRequestError: 300}
    assert call_gateway(clients, light, "299", "text").reply.status == "certified"


@pytest.mark.parametrize(("fault", "max_duration_s"), [(None, 0.6), ("crash", 5.5), ("pause", 5.5)])
def test_id_stays_free_while_a_gateway_is_down(network, fault, max_duration_s):
    cluster, clients = network
    process = cluster.machines["gateway-2"].process
    if fault == "crash":
        process.crash()
    process.is_paused = fault == "pause"
    start_time_s = cluster.loop.now_s
    assert delete_requests(cluster, ["id"]) == {UnknownRequestError: 1}
    assert cluster.loop.now_s - start_time_s < max_duration_s
    assert call_gateway(clients, cluster.machines["gateway-0"], "id", "text").has_outcome()


def test_voids_count_against_the_limit_of_reads(network):
    cluster, _ = network
    store_tenant(cluster, requests_per_minute=1)
    assert delete_requests(cluster, range(15)) == {UnknownRequestError: 10, OverloadedError: 5}


@pytest.mark.parametrize("holder", ["gateway-0", "gateway-2"])
def test_flood_of_deletions_costs_a_waiting_request_a_retry_and_not_its_id(
    network, monkeypatch, holder
):
    cluster, clients = network
    monkeypatch.setattr(limits, "MAX_VOIDED_KEY_COUNT", 2)
    unblock_tasks = block_tasks(cluster)
    call = start_call(cluster, ["id"], gateway=holder, deadline_ms=60_000)
    cluster.loop.run_for(0.1)
    assert delete_requests(cluster, range(3)) == {UnknownRequestError: 3}
    unblock_tasks()
    start_time_s = cluster.loop.now_s
    assert count_statuses(cluster, call) == {503: 1}
    assert cluster.loop.now_s - start_time_s < 5
    assert not cluster.gateways[cluster.machines[holder].process].driver.requests
    assert clients.wait_for_service(timeout_s=2)  # The blocked tasks have made nodes suspect.
    assert call_gateway(clients, cluster.machines[holder], "id", "text").reply.status == "certified"


def test_completed_deletion_spares_a_submission_after_a_switch_to_a_lagging_source(
    network, monkeypatch
):
    cluster, _ = network
    lease = cluster.gateways[cluster.machines["gateway-2"].process].store.lease
    earlier_position = lease.applied_position
    assert delete_requests(cluster, ["id"]) == {UnknownRequestError: 1}
    with monkeypatch.context() as context:
        # The frontends have not yet learned that the lease has ended.
        context.setattr(lease, "applied_position", earlier_position)
        context.setattr(lease, "handle_round", lambda *_, **__: None)
        call = start_call(cluster, ["id"], gateway="gateway-2")
        cluster.loop.run_for(0.01)
    assert count_statuses(cluster, call) == {"certified": 1}
