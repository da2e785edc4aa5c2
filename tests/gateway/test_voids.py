"""Erasures of unbound requests under rules version 4. gateway-2 is a light gateway."""

import pytest

from tests.gateway.test_admission import block_tasks, count_statuses, start_bulk_call, start_call
from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import append_entry, start_network, store_tenant
from tests.gateway.test_tombstones import assert_tombstone, delete_requests
from tests.simulation.clients import TENANT
from tests.simulation.sockets import read_message_type
from tests.simulation.storage import LogConnection
from venire.feed.errors import OverloadedError, UnknownRequestError
from venire.feed.messages import LookUpKeys
from venire.log.interface import LogUnavailableError
from venire.protocol import limits
from venire.protocol.authorization import sign_tenants
from venire.protocol.entries import Accept, decode_record
from venire.protocol.requests import compute_request_key
from venire.tenancy.keyring import Keyring
from venire.tenancy.tenants import encrypt_tenants

GATEWAY_NAMES = ["gateway-0", "gateway-1", "gateway-2"]


@pytest.fixture
def network():
    with start_network(4) as network:
        yield network


def assert_erased(network, request_id):
    """Every gateway answers 410, and no replica has stored the text."""
    cluster, _ = network
    assert_tombstone(network, request_id)
    ledger = cluster.archives[cluster.machines["gateway-0"].process].follower.ledger
    state = ledger.requests.get_state(compute_request_key(TENANT.tenant_id, request_id))
    for machine in cluster.list_machines("signer"):
        bitmap = cluster.read_tables(machine.name).dropped_items[state.accept_position]
        assert int.from_bytes(bitmap, "little") >> state.accept_index & 1


def hold_submission(network, monkeypatch, request_id):
    """Return the record of a failed submission, of which its gateway then forgets everything."""

    async def hold_accepts(connection, data):
        if isinstance(decode_record(data)[0], Accept):
            records.append(data)
            raise LogUnavailableError("no confirmation")
        await append(connection, data)

    (cluster, clients), records, append = network, [], LogConnection.append
    machine = cluster.machines["gateway-0"]
    with monkeypatch.context() as patch:
        patch.setattr(LogConnection, "append", hold_accepts)
        call_gateway(clients, machine, request_id, "text", wait_ms=0, deadline_ms=600_000)
    machine.process.crash()
    cluster.loop.run_for(0.1)
    cluster.start_machine(machine)
    assert clients.wait_for_service(timeout_s=15)
    return records[0]


def test_deletion_covers_a_write_in_a_paused_etcd_after_a_restart(network, monkeypatch):
    cluster, _ = network
    record = hold_submission(network, monkeypatch, "id")
    assert delete_requests(cluster, ["id"]) == {UnknownRequestError: 1}
    cluster.log.append_record(record)
    cluster.loop.run_for(3)
    assert_erased(network, "id")


@pytest.mark.parametrize("is_same_tenant", [True, False])
def test_erasure_of_a_tenant_covers_its_late_write_only(network, monkeypatch, is_same_tenant):
    cluster, clients = network
    record, keys = hold_submission(network, monkeypatch, "late"), cluster.keys
    keyring = Keyring(keys.gateway_secret, bytes)
    tenant_key = keyring.derive_tenant_key(TENANT.tenant_id if is_same_tenant else b"t" * 16)
    secrets = {"network_id": keys.network_id, "operator_secret": keys.operator_secret}
    value = encrypt_tenants([TENANT], keyring)
    append_entry(cluster, sign_tenants(value, None, voided_keys=(tenant_key,), **secrets))
    cluster.log.append_record(record)
    cluster.loop.run_for(3)
    machine = cluster.machines["gateway-2"]
    if is_same_tenant:
        assert_erased(network, "late")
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
    assert_erased(network, "a")


def test_deletion_reaches_a_bulk_item_behind_a_backlog(network):
    cluster, _ = network
    unblock_tasks = block_tasks(cluster)
    call = start_bulk_call(cluster, range(1_000), gateway="gateway-2", deadline_ms=3_000)
    cluster.loop.run_for(0.3)
    assert delete_requests(cluster, [999]) == {UnknownRequestError: 1}
    call.cancel()
    unblock_tasks()
    cluster.loop.run_for(5)
    assert_erased(network, "999")


def test_deletion_reaches_a_submission_that_awaits_its_lookup(network):
    cluster, _ = network
    cluster.loop.intercept_messages(LookUpKeys, lambda *_: [])
    call = start_bulk_call(cluster, ["id"], gateway="gateway-2")
    cluster.loop.run_for(0.05)
    delete_requests(cluster, ["id"])
    assert count_statuses(cluster, call) == {410: 1}


def test_id_stays_free_even_at_a_gateway_whose_rounds_are_late(network):
    cluster, clients = network
    light = cluster.machines["gateway-2"]

    def delay_rounds(source, destination, frame):
        is_delayed = destination.name == light.name and read_message_type(frame) == "FeedRound"
        return [(frame, 0.4 * is_delayed)]

    cluster.loop.frame_filters.append(delay_rounds)
    assert delete_requests(cluster, range(300)) == {UnknownRequestError: 300}
    assert call_gateway(clients, light, "299", "text").reply.status == "certified"


@pytest.mark.parametrize(("is_gateway_down", "max_duration_s"), [(False, 0.6), (True, 5.5)])
def test_id_stays_free_while_a_gateway_is_down(network, is_gateway_down, max_duration_s):
    cluster, clients = network
    if is_gateway_down:
        cluster.machines["gateway-2"].process.crash()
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
    assert call_gateway(clients, cluster.machines[holder], "id", "text").reply.status == "certified"
