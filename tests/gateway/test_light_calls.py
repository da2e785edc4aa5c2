"""A light gateway answers retries and the public routes as a ledger gateway does."""

from contextlib import nullcontext
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from tests.gateway import test_light
from tests.gateway.test_light import call_gateway
from tests.gateway.test_tenant_directory import change_policy, store_tenant
from tests.simulation.clients import TENANT
from venire.feed import calls as messages
from venire.feed.errors import UnavailableError
from venire.feed.messages import BoundKeys
from venire.gateway.frontend.operations import OperationRoutes
from venire.protocol.api import GatewayStatus, LogHead
from venire.protocol.messages import Task

cluster = test_light.cluster


@pytest.fixture
def light(cluster, clients):
    return cluster.machines["gateway-2"]


def await_result(cluster, machine, coroutine):
    task = machine.process.start_task(coroutine)
    assert cluster.loop.run_until(task.done, timeout_s=20)
    return task.result()


@pytest.mark.parametrize("first_name", ["gateway-1", "gateway-2"])
@pytest.mark.parametrize("wait_ms", [0, None], ids=["async", "waiting"])
def test_retry_of_a_finished_request_is_not_executed(cluster, clients, light, first_name, wait_ms):
    reply = call_gateway(clients, cluster.machines[first_name], "id", "text").reply
    cluster.loop.run_for(1)
    tasks = cluster.loop.record_messages(Task, light.name)
    assert call_gateway(clients, light, "id", "text", wait_ms=wait_ms).reply == reply
    cluster.loop.run_for(1)
    assert tasks == []


def test_cancellation_does_not_overtake_its_delayed_submission(cluster, clients, light):
    cluster.loop.intercept_messages(BoundKeys, lambda *_: [])
    clients.start_operation(light, "id", "text")
    cluster.loop.run_for(0.1)
    clients._calls[-1].cancel()
    cluster.loop.run_for(2)
    assert call_gateway(clients, light, "id", wait_ms=0).get_status() == "UnknownRequestError"
    assert call_gateway(clients, light, "id", "other").get_status() == "certified"


@pytest.mark.parametrize("is_bound", [False, True])
def test_repeated_erasure_does_not_report_an_unused_id(cluster, clients, light, is_bound):
    """The copy that the former source receives later would erase a new request with that ID."""
    if is_bound:
        call_gateway(clients, light, "id", "text")
    source = cluster.gateways[light.process].store._sources.call_target
    cluster.loop.block_links([(light.name, source.name), (source.name, light.name)])
    erasure = cluster.frontends[light.process].erase_request(TENANT, "id")
    with nullcontext() if is_bound else pytest.raises(UnavailableError, match="former source"):
        await_result(cluster, light, erasure)


def test_public_log_and_status_are_served_while_the_beacon_is_down(cluster, clients, light):
    def perform_operation(operation):
        return await_result(cluster, light, backend.perform_operation(operation, b""))

    backend = cluster.frontends[light.process]._backend
    log = cluster.gateways[light.process].store.log
    log.find_member_errors, log.latest_error = lambda: {"log-0": None}, None
    for signer in cluster.list_machines("signer")[:3]:
        signer.process.is_paused = True
    cluster.loop.run_for(6)
    head = msgspec.json.decode(perform_operation(messages.GetLogHead()), type=LogHead)
    assert not head.is_current
    assert perform_operation(messages.ReadLog("rounds", head.round, head.round + 1, True))
    status = msgspec.json.decode(perform_operation(messages.GetStatus()), type=GatewayStatus)
    assert not status.is_ready
    assert "2 of 5 signers work" in " ".join(status.diagnosis.causes)
    assert call_gateway(clients, light, "id", wait_ms=0).get_status() == "UnavailableError"


def test_log_route_fails_before_its_response_starts(cluster, light):
    for source in cluster.list_machines("gateway")[:2]:
        source.process.is_paused = True
    cluster.loop.run_for(2)
    routes = OperationRoutes(cluster.frontends[light.process]._backend)
    # This request cannot start a response.
    call = SimpleNamespace(request=SimpleNamespace(query={}), tenant=TENANT, is_auditor=False)
    with pytest.raises(UnavailableError):
        await_result(cluster, light, routes._stream_page("rounds", call))


def test_progress_reports_the_erasures_of_the_ledger_gateways(cluster, light):
    store_tenant(cluster, erased_before_ms=cluster.read_header().time_ms)
    cluster.loop.run_for(8)
    backend = cluster.frontends[light.process]._backend
    body = await_result(cluster, light, backend.perform_operation(messages.GetProgress(), b""))
    tenants_round = cluster.gateways[light.process].tenant_directory.round
    assert msgspec.json.decode(body)["sweep"] == [tenants_round, 0] != [0, 0]


def test_restarted_light_gateway_dials_the_latest_addresses(cluster, clients, light, monkeypatch):
    async def record_address(role, name, address, *arguments):
        addresses.add(address)

    first, second, own = cluster.keys.genesis.policy.gateways
    change_policy(cluster, gateways=(first, replace(second, peer_address="moved.invalid:1"), own))
    light.process.crash()
    addresses = set()
    monkeypatch.setattr("venire.gateway.source.selection.dial_peer", record_address)
    cluster.start_machine(light)
    cluster.loop.run_for(1)
    assert addresses == {first.peer_address, "moved.invalid:1"}
