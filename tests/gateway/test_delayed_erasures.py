"""Deletions that take effect after their 503, in the simulator. gateway-2 is a light gateway."""

import pytest
from msgspec.structs import replace

from tests.gateway import test_tombstones
from tests.gateway.test_light import call_gateway
from tests.gateway.test_tombstones import assert_tombstone, delete_requests
from tests.simulation.clients import TENANT
from venire.gateway.errors import UnavailableError
from venire.gateway.messages import EraseRequest
from venire.gateway.operations import OperationService
from venire.gateway.store.operations import LedgerOperations

network = test_tombstones.network


def is_ledger_erasure(service, call):
    has_ledger = isinstance(service._store_operations, LedgerOperations)
    return has_ledger and isinstance(call.operation, EraseRequest)


def fail_deletion(cluster, monkeypatch, gateway, *, passed_count=0):
    """Delay the calls after the first `passed_count`. Return a function that delivers them."""

    def delay_call(service, caller, call):
        if is_ledger_erasure(service, call):
            calls.append((service, caller, call))
            if len(calls) > passed_count:
                return
        handle_call(service, caller, call)

    async def deliver_call(*arguments):
        handle_call(*arguments)

    def deliver_calls():
        for service, caller, call in calls[passed_count:]:
            for process, item in cluster.gateways.items():
                if item._router._operations is service:
                    process.start_task(deliver_call(service, caller, call))
        cluster.loop.run_for(10)

    calls, handle_call = [], OperationService.handle_call
    process = cluster.machines[gateway].process
    with monkeypatch.context() as patch:
        patch.setattr(OperationService, "handle_call", delay_call)
        task = process.start_task(cluster.frontends[process].erase_request(TENANT, "id"))
        assert cluster.loop.run_until(task.done, timeout_s=30)
    assert isinstance(task.exception(), UnavailableError)
    return deliver_calls


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])
def test_deletion_that_got_503_erases_no_later_request(network, monkeypatch, gateway):
    cluster, clients = network
    deliver_calls = fail_deletion(cluster, monkeypatch, gateway)
    reply = call_gateway(clients, cluster.machines["gateway-0"], "id", "text").reply
    assert reply.status == "certified"
    deliver_calls()
    for machine in cluster.list_machines("gateway"):
        assert call_gateway(clients, machine, "id", "text").reply == reply


@pytest.mark.parametrize("gateway", ["gateway-1", "gateway-2"])
def test_deletion_that_got_503_may_erase_an_earlier_request(network, monkeypatch, gateway):
    cluster, clients = network
    assert call_gateway(clients, cluster.machines["gateway-0"], "id", "text").has_outcome()
    fail_deletion(cluster, monkeypatch, gateway, passed_count=1)()
    assert_tombstone(network, "id")


def test_source_of_an_earlier_release_erases_with_one_call(network, monkeypatch):
    def handle_as_earlier_release(service, caller, call):
        if is_ledger_erasure(service, call):
            calls.append(call)
            call = replace(call, operation=EraseRequest(call.operation.request_key))
        handle_call(service, caller, call)

    (cluster, clients), handle_call = network, OperationService.handle_call
    calls = []
    assert call_gateway(clients, cluster.machines["gateway-0"], "id", "text").has_outcome()
    monkeypatch.setattr(OperationService, "handle_call", handle_as_earlier_release)
    assert delete_requests(cluster, ["id"], "gateway-2") == {None: 1}
    assert len(calls) == 1
    assert_tombstone(network, "id")
