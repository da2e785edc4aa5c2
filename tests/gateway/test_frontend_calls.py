"""What a frontend sends to the main process, in the simulator."""

import asyncio

from tests.simulation.clients import TENANT
from venire.archive.reads.public_log import PublicLog
from venire.feed.calls import CheckReadiness, GetLogHead, ReadLog
from venire.feed.lease import LEASE_WAIT_S
from venire.gateway.admission.rate_limits import RateLimits
from venire.gateway.admission.service import RequestService
from venire.gateway.operations import OperationService
from venire.protocol.api import Submission
from venire.protocol.manifest import ModelManifest
from venire.protocol.messages import Task


def test_retry_waits_out_the_deadline_of_the_first_submission(cluster, clients):
    gateway = cluster.machines["gateway-0"]
    cluster.loop.intercept_messages(Task, lambda *_: [])
    clients.wait_for_results(
        [clients.start_operation(gateway, "id", "text", wait_ms=0, deadline_ms=6_000)]
    )
    retry = clients.start_operation(gateway, "id", "text", deadline_ms=1)
    assert clients.wait_for_calls(timeout_s=10)
    assert retry.get_status() == "refused"


def test_equal_operations_share_an_execution_that_starts_after_them(cluster, clients, monkeypatch):
    async def fetch_number(public_log):
        number = next(numbers)
        await asyncio.sleep(0.1)
        return number

    process, numbers = cluster.machines["gateway-0"].process, iter(range(100))
    monkeypatch.setattr(PublicLog, "fetch_head", fetch_number)
    backend = cluster.frontends[process]._backend
    calls = [
        process.start_task(backend.perform_operation(GetLogHead(), TENANT.tenant_id))
        for _ in range(50)
    ]
    cluster.loop.run_for(1)
    assert [int(call.result()) for call in calls] == [0] + [1] * 49


def test_defect_in_an_operation_fails_only_that_call(cluster, clients, monkeypatch):
    process = cluster.machines["gateway-0"].process
    monkeypatch.setattr(PublicLog, "fetch_head", lambda public_log: 1 // 0)
    call = process.start_task(
        cluster.frontends[process]._backend.perform_operation(GetLogHead(), b"")
    )
    cluster.loop.run_for(1)
    assert "see its log" in str(call.exception())
    assert "ZeroDivisionError" in cluster.loop.errors.pop()
    assert clients.wait_for_service(timeout_s=1)


def test_submission_that_waited_out_its_deadline_is_shed(cluster, clients, monkeypatch):
    def delay_call(*arguments):
        cluster.loop.call_later(0.6, handle_call, *arguments)

    gateway, handle_call = cluster.machines["gateway-0"], RequestService.handle_call
    monkeypatch.setattr(RequestService, "handle_call", delay_call)
    operations = [
        clients.start_operation(gateway, str(deadline_ms), "text", deadline_ms=deadline_ms)
        for deadline_ms in (600, 1_000)
    ]
    clients.wait_for_results(operations)
    assert [item.get_status() for item in operations] == ["OverloadedError", "certified"]


def test_defect_in_an_admission_fails_only_that_call(cluster, clients, monkeypatch):
    with monkeypatch.context() as patch:
        patch.setattr(RateLimits, "take_submission_tokens", lambda *arguments: 1 // 0)
        operation = clients.start_operation(cluster.machines["gateway-0"], "id", "text")
        clients.wait_for_results([operation])
    assert operation.get_status() == "UnavailableError"
    assert "ZeroDivisionError" in cluster.loop.errors.pop()
    assert clients.wait_for_service(timeout_s=1)


def test_concurrent_erasures_wait_for_a_lease_together(cluster, clients):
    first, _, third = cluster.list_machines("gateway")
    request_ids = list(map(str, range(300)))
    clients.wait_for_results([clients.start_operation(first, item, "text") for item in request_ids])
    third.process.crash()
    frontend = cluster.frontends[first.process]
    calls = [first.process.start_task(frontend.erase_request(TENANT, item)) for item in request_ids]
    cluster.loop.run_for(LEASE_WAIT_S - 0.1)
    assert not any(call.done() for call in calls)
    cluster.loop.run_for(1)
    assert [call.result() for call in calls] == [None] * len(request_ids)
    reads = [clients.start_operation(first, item, wait_ms=0) for item in request_ids]
    clients.wait_for_results(reads)
    assert {read.get_status() for read in reads} == {"PrunedError"}


def test_call_that_the_main_process_cannot_decode_fails_alone(cluster, clients):
    process = cluster.machines["gateway-0"].process
    backend = cluster.frontends[process]._backend
    call = process.start_task(
        backend.perform_operation(ReadLog("rounds", 2**53, 2**53 + 1, True), b"")
    )
    submission = clients.start_operation(cluster.machines["gateway-0"], "id", "text")
    cluster.loop.run_for(1)
    assert submission.get_status() == "certified"
    assert "see its log" in str(call.exception())
    assert "ValidationError" in cluster.loop.errors.pop()


def test_interleaved_unequal_operations_share_executions(cluster, clients, monkeypatch):
    process, checked_ids = cluster.machines["gateway-0"].process, []
    monkeypatch.setattr(
        OperationService, "_check_readiness", lambda _, ids: checked_ids.append(ids)
    )
    backend = cluster.frontends[process]._backend
    calls = [
        process.start_task(backend.perform_operation(CheckReadiness(model_ids), b""))
        for model_ids in [(), (b"model",)] * 25
    ]
    cluster.loop.run_for(1)
    assert [call.result() for call in calls] == [b""] * 50
    assert checked_ids == [(), (b"model",), ()]


def test_request_without_a_deadline_gets_that_of_its_model_and_text(cluster, clients, monkeypatch):
    monkeypatch.setattr(
        ModelManifest, "compute_default_deadline_ms", lambda _, data: 5_000 * len(data)
    )
    process = cluster.machines["gateway-0"].process
    cluster.loop.intercept_messages(Task, lambda *_: [])
    frontend = cluster.frontends[process]
    process.start_task(frontend.submit_request(TENANT, Submission("id", "text"), wait_ms=0))
    cluster.loop.run_for(0.1)
    [request] = cluster.gateways[process].driver.requests.values()
    assert 19_000 < request.deadline_ms - cluster.read_header().time_ms < 21_000
