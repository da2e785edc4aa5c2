import asyncio

import pytest
from msgspec.structs import replace

from tests.simulation.loop import CURRENT_PROCESS
from tests.simulation.storage import LOG_NAME
from venire.archive.follower import Follower
from venire.archive.takeover import Takeover
from venire.gateway.source.rounds import RemoteStore
from venire.protocol.entries import Accept, Settle, decode_record
from venire.protocol.messages import Task


@pytest.mark.parametrize("fault", ["crash", "pause", "no_log", "stall"])
def test_another_gateway_certifies_an_acknowledged_request(cluster, clients, fault):
    loop, (first, second, _) = cluster.loop, cluster.list_machines("gateway")
    loop.intercept_messages(Task, lambda source, _, task: [task] * (source.name != first.name))
    submission = clients.start_operation(first, "id", "text", wait_ms=0)
    clients.wait_for_results([submission])
    assert submission.get_status() == "pending"
    first.process.is_paused = fault == "pause"
    if fault == "crash":
        first.process.crash()
    elif fault == "no_log":
        loop.block_links([(first.name, LOG_NAME), (LOG_NAME, first.name)])
    read = clients.start_operation(second, "id", wait_ms=15_000)
    clients.wait_for_calls(timeout_s=20)
    assert read.get_status() == "certified"


def test_concurrent_retries_of_one_id_cost_one_execution(cluster, clients):
    cluster.loop.run_for(1)
    commit_count = cluster.read_tables("gateway-0").counters[0].commit_count
    gateway = cluster.machines["gateway-0"]
    retries = [clients.start_operation(gateway, "id", "text") for _ in range(100)]
    clients.wait_for_results(retries)
    assert {retry.get_status() for retry in retries} == {"certified"}
    assert retries[0].reply.certificate.input_path == ()
    assert cluster.read_tables("gateway-0").counters[0].commit_count == commit_count + 1


def test_acknowledged_retries_at_every_gateway_are_checked_by_one_gateway(cluster, clients):
    def record_task(source, _, task):
        if task.draw:
            checking_gateways.add(source.name)
        return [task]

    checking_gateways, gateways = set(), cluster.list_machines("gateway")
    cluster.loop.run_for(1)
    cluster.loop.intercept_messages(Task, record_task)
    for gateway in gateways:
        clients.start_operation(gateway, "id", "text", wait_ms=0)
    retries = [clients.start_operation(gateway, "id", "text") for gateway in gateways]
    # A `Commit` that overtakes every `Accept` is drawn before any gateway can know the binding.
    nodes, record_count = cluster.list_machines("node"), len(cluster.log.records)
    for node in nodes:
        node.process.is_paused = True
    assert cluster.loop.run_until(
        lambda: any(
            isinstance(decode_record(record.data)[0], Accept)
            for record in cluster.log.records[record_count:]
        ),
        timeout_s=1,
    )
    for node in nodes:
        node.process.resume()
    clients.wait_for_results(retries)
    cluster.loop.run_for(1)
    assert {retry.get_status() for retry in retries} == {"certified"}
    assert len(checking_gateways) == 1


def test_retries_that_precede_the_binding_are_checked_by_one_gateway(cluster, clients):
    def record_task(source, _, task):
        if task.draw:
            checking_gateways.add(source.name)
        return [task]

    checking_gateways, gateways = set(), cluster.list_machines("gateway")
    cluster.loop.run_for(1)
    cluster.loop.intercept_messages(Task, record_task)
    retries = [clients.start_operation(gateway, "id", "text") for gateway in gateways]
    clients.wait_for_results(retries)
    cluster.loop.run_for(1)
    assert {retry.get_status() for retry in retries} == {"certified"}
    assert len(checking_gateways) == 1


def submit_without_tasks(cluster, clients, gateway, *, deadline_ms=10_000):
    """Bind 12 requests in separate entries at a gateway whose tasks are lost."""
    cluster.loop.intercept_messages(
        Task, lambda source, _, task: [task] * (source.name != gateway.name)
    )
    submissions = []
    for index in range(12):
        submissions.append(
            clients.start_operation(gateway, str(index), "text", wait_ms=0, deadline_ms=deadline_ms)
        )
        cluster.loop.run_for(0.01)
    clients.wait_for_results(submissions)
    assert {submission.get_status() for submission in submissions} == {"pending"}


def assert_all_certified(clients, gateway, *, wait_ms):
    reads = [clients.start_operation(gateway, str(index), wait_ms=wait_ms) for index in range(12)]
    clients.wait_for_calls(timeout_s=20)
    assert {read.get_status() for read in reads} == {"certified"}


def test_survivors_that_disagree_about_each_other_leave_no_request(cluster, clients):
    first, second, third = cluster.list_machines("gateway")
    cluster.loop.block_links([(second.name, third.name)])
    submit_without_tasks(cluster, clients, first)
    first.process.crash()
    assert_all_certified(clients, third, wait_ms=2_500)


@pytest.mark.parametrize("hostile_index", [0, 1], ids=["origin", "successor"])
def test_gateway_that_falsely_reports_serving_is_passed_over(
    cluster, clients, monkeypatch, hostile_index
):
    def report_serving(follower):
        status = get_status(follower)
        is_hostile = follower.name == gateways[hostile_index].name
        return replace(status, is_serving=True) if is_hostile else status

    def adopt_unless_hostile(*arguments, **options):
        is_hostile = CURRENT_PROCESS.get().name == gateways[hostile_index].name
        return [] if is_hostile else adopt_requests(*arguments, **options)

    gateways = cluster.list_machines("gateway")
    get_status, adopt_requests = Follower.get_status, Takeover.adopt_requests
    monkeypatch.setattr(Follower, "get_status", report_serving)
    monkeypatch.setattr(Takeover, "adopt_requests", adopt_unless_hostile)
    submit_without_tasks(cluster, clients, gateways[0])
    if hostile_index:
        gateways[0].process.crash()
    assert_all_certified(clients, gateways[2], wait_ms=6_000)


def test_slow_pool_delays_the_takeover_from_a_live_gateway(cluster, clients, monkeypatch):
    async def delay_settlement(store, entry, payload=b""):
        await asyncio.sleep(1.5 * isinstance(entry, Settle))
        return await append_entry(store, entry, payload)

    (first, second, _), append_entry = cluster.list_machines("gateway"), RemoteStore.append_entry
    monkeypatch.setattr(RemoteStore, "append_entry", delay_settlement)
    for index in range(4):
        clients.wait_for_results([clients.start_operation(second, f"slow-{index}", "text")])
    submit_without_tasks(cluster, clients, first, deadline_ms=14_000)
    cluster.loop.run_for(5)
    assert not cluster.gateways[second.process].driver.requests
    assert len(cluster.archives[second.process].follower.ledger.requests.pending) == 12
    assert_all_certified(clients, second, wait_ms=9_000)


def execute_one_at_a_time(cluster, clients, monkeypatch, *, request_count, deadline_ms):
    """Bind requests in separate entries, and return a function that makes their origin run one."""

    def hold_request(request):
        held_requests[request.key] = request

    def release_request():
        origin.process.call_soon(add_request, held_requests.pop(next(iter(held_requests))))

    origin, held_requests = cluster.machines["gateway-0"], {}
    driver = cluster.gateways[origin.process].driver
    add_request = driver.add_request
    monkeypatch.setattr(driver, "add_request", hold_request)
    for index in range(request_count):
        operation = clients.start_operation(
            origin, str(index), "text", wait_ms=0, deadline_ms=deadline_ms
        )
        clients.wait_for_results([operation])
    return release_request


def count_pending_requests(cluster):
    return len(
        cluster.archives[cluster.machines["gateway-1"].process].follower.ledger.requests.pending
    )


def test_backlog_stays_with_its_origin_while_that_works_through_it(cluster, clients, monkeypatch):
    release_request = execute_one_at_a_time(
        cluster, clients, monkeypatch, request_count=8, deadline_ms=20_000
    )
    for remaining_count in reversed(range(8)):
        release_request()
        cluster.loop.run_for(1.5)
        assert count_pending_requests(cluster) == remaining_count


def test_slow_progress_does_not_keep_a_backlog_until_its_deadline(cluster, clients, monkeypatch):
    release_request = execute_one_at_a_time(
        cluster, clients, monkeypatch, request_count=12, deadline_ms=12_000
    )
    for _ in range(6):
        release_request()
        cluster.loop.run_for(2)
    assert_all_certified(clients, cluster.machines["gateway-1"], wait_ms=2_000)
