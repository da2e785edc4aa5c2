"""Deletions and appends that take effect after their 503. gateway-2 is a light gateway."""

import pytest

from tests.gateway import test_tombstones
from tests.gateway.test_light import call_gateway
from tests.gateway.test_tombstones import assert_tombstone, delete_requests
from tests.simulation.clients import TENANT
from tests.simulation.storage import LogConnection
from venire.archive.feed_connection import FeedConnection
from venire.feed.calls import EraseRequest, Perform
from venire.feed.errors import PrunedError, UnavailableError
from venire.feed.messages import Calls
from venire.log.interface import LogUnavailableError
from venire.protocol.entries import Accept, decode_record

network = test_tombstones.network


def fail_deletion(cluster, monkeypatch, gateway, *, passed_count=0):
    """Delay the calls after the first `passed_count`. Return a function that delivers them."""

    def delay_call(connection, message):
        for call in message.calls if isinstance(message, Calls) else ():
            if isinstance(call, Perform) and isinstance(call.operation, EraseRequest):
                calls.append((connection, Calls([call], [])))
                if len(calls) > passed_count:
                    message = Calls(
                        [item for item in message.calls if item != call], message.appended_reads
                    )
        handle_message(connection, message)

    async def deliver_call(*arguments):
        handle_message(*arguments)

    def deliver_calls():
        for connection, message in calls[passed_count:]:
            connection.transport.process.start_task(deliver_call(connection, message))
        cluster.loop.run_for(10)

    calls, handle_message = [], FeedConnection.handle_message
    process = cluster.machines[gateway].process
    with monkeypatch.context() as patch:
        patch.setattr(FeedConnection, "handle_message", delay_call)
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


@pytest.mark.parametrize(
    "is_restarted",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="a restart discards unconfirmed keys"
            ),
        ),
    ],
)
def test_deletion_covers_a_write_in_a_paused_etcd(network, monkeypatch, is_restarted):
    async def hold_accepts(connection, data):
        if isinstance(decode_record(data)[0], Accept):
            records.append(data)
            raise LogUnavailableError("no confirmation")
        await append(connection, data)

    (cluster, clients), records, append = network, [], LogConnection.append
    machine = cluster.machines["gateway-0"]
    with monkeypatch.context() as patch:
        patch.setattr(LogConnection, "append", hold_accepts)
        call_gateway(clients, machine, "id", "text", wait_ms=0, deadline_ms=600_000)
    if is_restarted:
        machine.process.crash()
        cluster.loop.run_for(0.1)
        cluster.start_machine(machine)
    cluster.loop.run_for(15)
    delete_requests(cluster, ["id"])
    cluster.log.append_record(records[0])
    cluster.loop.run_for(10)
    assert call_gateway(clients, machine, "id").error is PrunedError
