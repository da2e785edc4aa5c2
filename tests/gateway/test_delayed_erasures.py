"""Deletions that take effect after their 503. gateway-2 is a light gateway."""

import pytest

from tests.gateway import test_voids
from tests.gateway.erasures import assert_erased, start_deletion
from tests.gateway.test_light import call_gateway
from venire.archive.feed_connection import FeedConnection
from venire.feed.calls import EraseRequest, Perform
from venire.feed.errors import UnavailableError
from venire.feed.messages import Calls

network = test_voids.network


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
    with monkeypatch.context() as patch:
        patch.setattr(FeedConnection, "handle_message", delay_call)
        task = start_deletion(cluster, "id", gateway)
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
    assert_erased(network, "id")
