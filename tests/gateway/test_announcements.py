"""A waiting request that reaches several gateways is checked by one, unless that one is late."""

import pytest
from msgspec.structs import replace

from tests.gateway import test_light
from venire.gateway.failure_reports import FailureReport
from venire.protocol.messages import Task

cluster = test_light.cluster


@pytest.fixture
def gateways(cluster, clients):
    cluster.loop.run_for(1)
    return cluster.list_machines("gateway")


def record_checking_gateways(cluster, *, blocked_names=()):
    """The checks of `blocked_names` are lost."""

    def handle_task(source, _, task):
        if task.draw:
            names.add(source.name)
        return [] if task.draw and source.name in blocked_names else [task]

    names = set()
    cluster.loop.intercept_messages(Task, handle_task)
    return names


def compute_latency_s(operation):
    assert operation.get_status() == "certified"
    return operation.end_s - operation.start_s


@pytest.mark.parametrize("step", [1, -1], ids=["ledger first", "light first"])
@pytest.mark.parametrize("interval_s", [0, 0.005])
def test_every_gateway_answers_promptly_from_one_execution(
    cluster, clients, gateways, step, interval_s
):
    names, retries = record_checking_gateways(cluster), []
    for gateway in gateways[::step]:
        retries.append(clients.start_operation(gateway, "id", "text"))
        cluster.loop.run_for(interval_s)
    clients.wait_for_results(retries)
    cluster.loop.run_for(4)
    assert len(names) == 1
    assert max(map(compute_latency_s, retries)) < 0.25


def test_one_more_gateway_checks_if_the_first_is_late(cluster, clients, gateways):
    names = record_checking_gateways(cluster, blocked_names=[gateways[0].name])
    retries = [clients.start_operation(gateway, "id", "text") for gateway in gateways]
    clients.wait_for_results(retries)
    assert names == {gateways[0].name, gateways[1].name}
    assert max(map(compute_latency_s, retries)) < 0.75


def test_hedge_after_half_a_second_is_not_deferred(cluster, clients, gateways):
    record_checking_gateways(cluster, blocked_names=[gateways[0].name])
    clients.start_operation(gateways[0], "id", "text")
    cluster.loop.run_for(0.5)
    hedge = clients.start_operation(gateways[2], "id", "text")
    clients.wait_for_results([hedge])
    assert compute_latency_s(hedge) < 0.25


def test_deferral_leaves_time_for_a_short_deadline(cluster, clients, gateways):
    record_checking_gateways(cluster, blocked_names=[gateways[0].name])
    clients.start_operation(gateways[0], "id", "text")
    retry = clients.start_operation(gateways[1], "id", "text", deadline_ms=450)
    clients.wait_for_results([retry])
    assert retry.get_status() == "certified"


@pytest.mark.parametrize("is_settled", [False, True])
def test_repeated_false_announcements_defer_a_commit_once(cluster, clients, gateways, is_settled):
    def forge_report(source, _, report):
        if source.name != gateways[0].name:
            return [report]
        announcements.extend(replace(item, is_settled=is_settled) for item in report.announcements)
        return [replace(report, announcements=tuple(announcements[:1]))]

    announcements = []
    cluster.loop.intercept_messages(FailureReport, forge_report)
    record_checking_gateways(cluster, blocked_names=[gateways[0].name])
    retries = [clients.start_operation(gateway, "id", "text") for gateway in gateways[:2]]
    clients.wait_for_results(retries[1:])
    assert announcements
    assert 0.25 < compute_latency_s(retries[1]) < 0.75
