"""When a request is bound, shed or dropped, in the simulator."""

import itertools
from contextlib import aclosing

import pytest

from tests.simulation.clients import TENANT
from venire.feed.errors import OverloadedError
from venire.gateway.executor import scheduler
from venire.gateway.executor.scheduler import Scheduler
from venire.protocol.api import Submission
from venire.protocol.entries import Accept, decode_record
from venire.protocol.messages import Task


def start_call(cluster, text_count):
    async def collect_results():
        submissions = [Submission(f"text-{index}", "text") for index in range(text_count)]
        client = cluster.frontends[process]
        chunks = client.submit_requests(TENANT, submissions, wait_ms=None, is_bulk=False)
        async with aclosing(chunks):
            return [result async for chunk in chunks for _, result in chunk]

    process = cluster.machines["gateway-0"].process
    return process.start_task(collect_results())


def read_status(cluster, clients, request_id):
    read = clients.start_operation(cluster.machines["gateway-1"], request_id, wait_ms=0)
    clients.wait_for_results([read])
    return read.get_status()


@pytest.mark.parametrize("is_full_at_first", [False, True])
def test_call_with_several_texts_is_admitted_as_a_whole(
    cluster, clients, monkeypatch, is_full_at_first
):
    verdicts = iter([is_full_at_first, *[not is_full_at_first] * 100])
    monkeypatch.setattr(Scheduler, "is_queue_full", lambda *_, **options: next(verdicts))
    # As in a new frontend's first call, the group ID is 0.
    backend = cluster.frontends[cluster.machines["gateway-0"].process]._backend
    monkeypatch.setattr(backend, "_call_ids", itertools.count())
    call = start_call(cluster, 100)
    assert cluster.loop.run_until(call.done, timeout_s=5)
    assert [isinstance(item, OverloadedError) for item in call.result()] == [is_full_at_first] * 100


def test_cancelled_call_stops_running_and_binds_nothing(cluster, clients):
    filter_count = len(cluster.loop.frame_filters)
    cluster.loop.intercept_messages(Task, lambda *_: [])
    call, gateway = (
        start_call(cluster, 100),
        cluster.gateways[cluster.machines["gateway-0"].process],
    )
    cluster.loop.run_for(0.2)
    assert len(gateway.driver.requests) == 100
    call.cancel()
    del cluster.loop.frame_filters[filter_count:]
    cluster.loop.run_for(0.1)
    assert not gateway.driver.requests
    assert read_status(cluster, clients, "text-0") == "UnknownRequestError"


def test_waiting_request_is_bound_as_soon_as_a_retry_needs_an_acknowledgment(cluster, clients):
    gateway = cluster.machines["gateway-0"]
    cluster.loop.intercept_messages(Task, lambda *_: [])
    clients.start_operation(gateway, "id", "text")
    cluster.loop.run_for(0.2)
    assert read_status(cluster, clients, "id") == "UnknownRequestError"
    clients.wait_for_results([clients.start_operation(gateway, "id", "text", wait_ms=0)])
    assert read_status(cluster, clients, "id") == "pending"


@pytest.mark.parametrize("wait_ms", [0, 100])
def test_read_does_not_bind_a_waiting_request(cluster, clients, wait_ms):
    gateway = cluster.machines["gateway-0"]
    cluster.loop.intercept_messages(Task, lambda *_: [])
    clients.start_operation(gateway, "id", "text")
    cluster.loop.run_for(0.2)
    clients.wait_for_results([read := clients.start_operation(gateway, "id", wait_ms=wait_ms)])
    assert read.get_status() == read_status(cluster, clients, "id") == "UnknownRequestError"


def test_waiting_request_of_a_stalled_gateway_is_taken_over(cluster, clients):
    cluster.loop.intercept_messages(
        Task, lambda source, _, task: [task] * (source.name != "gateway-0")
    )
    operation = clients.start_operation(cluster.machines["gateway-0"], "id", "text")
    clients.wait_for_results([operation])
    assert operation.get_status() == "certified"


@pytest.mark.parametrize("request_count", [1, 100])
def test_requests_without_a_quorum_are_refused_rather_than_shed(cluster, clients, request_count):
    for machine in cluster.list_machines("node"):
        machine.process.is_paused = True
    call = start_call(cluster, request_count)
    assert cluster.loop.run_until(call.done, timeout_s=12)
    assert [reply.status for reply in call.result()] == ["refused"] * request_count


@pytest.mark.parametrize("texts", [["text"] * 3, ["first", "second", "third"]])
def test_waiting_calls_with_one_id_at_every_gateway_get_one_outcome(cluster, clients, texts):
    operations = [
        clients.start_operation(gateway, "id", text)
        for gateway, text in zip(cluster.list_machines("gateway"), texts, strict=True)
    ]
    clients.wait_for_results(operations)
    conflict_count = len(set(texts)) - 1
    expected_statuses = ["ConflictError"] * conflict_count + ["certified"] * (3 - conflict_count)
    assert sorted(item.get_status() for item in operations) == expected_statuses
    replies = [item.reply for item in operations if item.reply]
    assert replies == [replies[0]] * len(replies)


def test_waiting_request_with_an_unattainable_deadline_is_refused(cluster, clients):
    operation = clients.start_operation(cluster.machines["gateway-0"], "id", "text", deadline_ms=1)
    cluster.loop.intercept_messages(Task, lambda *_: [])
    clients.wait_for_results([operation])
    assert operation.get_status() == "refused"


def test_settlement_that_precedes_its_binding_in_the_log_is_repeated(cluster, clients, monkeypatch):
    def delay_accept(data):
        is_accept = isinstance(decode_record(data)[0], Accept)
        cluster.loop.call_later(0.05 * is_accept, append_record, data)

    append_record = cluster.log.append_record
    monkeypatch.setattr(cluster.log, "append_record", delay_accept)
    operation = clients.start_operation(cluster.machines["gateway-0"], "id", "text")
    cluster.loop.run_for(5)
    assert operation.get_status() == "certified"
    assert read_status(cluster, clients, "id") == "certified"


def test_bulk_work_beyond_the_memory_limit_is_shed_unbound(cluster, clients, monkeypatch):
    monkeypatch.setattr(scheduler, "_MAX_SIZE_BYTES", 1 << 20)
    cluster.loop.intercept_messages(Task, lambda *_: [])
    gateway, statuses = cluster.machines["gateway-0"], []
    for index in range(10):
        operation = clients.start_operation(
            gateway, str(index), "a" * 60_000, deadline_ms=600_000, wait_ms=0
        )
        clients.wait_for_results([operation])
        statuses.append(operation.get_status())
    # One tenant gets half of the limit.
    assert statuses == ["pending"] * 9 + ["OverloadedError"]
    assert read_status(cluster, clients, "9") == "UnknownRequestError"
