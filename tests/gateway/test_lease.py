"""Two ledger gateways and a light one, whose preferred source is gateway-0."""

import pytest

from tests.gateway.test_light import alter_rounds, call_gateway, cluster  # noqa: F401
from tests.gateway.test_tenant_directory import retire_second_gateway
from tests.simulation.clients import TENANT
from tests.simulation.storage import LOG_NAME
from venire import clock
from venire.feed.lease import LEASE_DURATION_S, LEASE_WAIT_S

# ruff: noqa: F811


def has_lease(cluster, machine):
    """An unknown key gets 401 under a lease, and 503 without one."""
    authenticator = cluster.frontends[machine.process]._backend.authenticator
    identity = machine.process.context.run(authenticator.identify_caller, "Bearer unknown")
    return identity.error.status == 401


def time_erasure_s(cluster, machine, request_id):
    start_s, process = cluster.loop.now_s, machine.process
    task = process.start_task(cluster.frontends[process].erase_request(TENANT, request_id))
    assert cluster.loop.run_until(task.done, timeout_s=20)
    task.result()
    return cluster.loop.now_s - start_s


def list_links(cluster, machine):
    names = [LOG_NAME, *cluster.machines]
    return [link for name in names for link in ((name, machine.name), (machine.name, name))]


def test_erasure_returns_early_once_every_ledger_gateway_confirms(cluster, clients):
    *sources, light = cluster.list_machines("gateway")
    call_gateway(clients, light, "id", "text")
    light.process.is_paused = True
    assert time_erasure_s(cluster, sources[0], "id") < 1
    assert call_gateway(clients, sources[1], "id", wait_ms=0).get_status() == "PrunedError"


@pytest.mark.parametrize("is_paused", [False, True])
def test_lagging_gateway_serves_no_answer_after_its_erasure(cluster, clients, is_paused):
    first, lagging, _ = cluster.list_machines("gateway")
    assert call_gateway(clients, lagging, "id", "text").get_status() == "certified"
    cluster.loop.block_links(list_links(cluster, lagging))
    lagging.process.is_paused = is_paused
    assert time_erasure_s(cluster, first, "id") >= LEASE_WAIT_S
    lagging.process.resume()
    assert call_gateway(clients, lagging, "id", wait_ms=0).get_status() == "UnavailableError"


def test_isolated_gateways_lose_the_lease_and_regain_it(cluster, clients):
    gateways = cluster.list_machines("gateway")
    links = [link for machine in gateways[1:] for link in list_links(cluster, machine)]
    cluster.loop.block_links(links)
    cluster.loop.run_for(LEASE_DURATION_S)
    assert [has_lease(cluster, machine) for machine in gateways] == [True, False, False]
    cluster.loop.unblock_links(links)
    assert cluster.loop.run_until(
        lambda: all(has_lease(cluster, machine) for machine in gateways), timeout_s=10
    )


def test_lease_outlasts_a_stall_of_the_log_and_ignores_wall_clocks(cluster, clients):
    gateways = cluster.list_machines("gateway")
    for machine, error_s in zip(gateways, (-3600, 3600, 86_400), strict=True):
        machine.process.wall_clock_error_s = error_s
    links = [link for name in cluster.machines for link in ((name, LOG_NAME), (LOG_NAME, name))]

    def has_lapsed():
        return not all(has_lease(cluster, machine) for machine in gateways)

    cluster.loop.block_links(links)
    assert not cluster.loop.run_until(has_lapsed, timeout_s=2)
    cluster.loop.unblock_links(links)
    assert not cluster.loop.run_until(has_lapsed, timeout_s=2 * LEASE_DURATION_S)


def test_lease_outlasts_a_steady_lag(cluster, clients, monkeypatch):
    gateways = cluster.list_machines("gateway")
    lease = cluster.archives[gateways[1].process].follower.lease
    handle_round, lag_s = lease.handle_round, 0.7 * LEASE_DURATION_S
    monkeypatch.setattr(
        lease,
        "handle_round",
        lambda header, **options: cluster.loop.call_later(
            lag_s, lambda: handle_round(header, **options)
        ),
    )
    assert not cluster.loop.run_until(
        lambda: not has_lease(cluster, gateways[1]), timeout_s=3 * LEASE_DURATION_S
    )


def test_light_gateway_loses_the_lease_when_its_sources_repeat_an_old_round(
    cluster, clients, monkeypatch
):
    light, rounds = cluster.list_machines("gateway")[-1], []
    alter_rounds(monkeypatch, lambda message: rounds.append(message) or rounds[-1])
    cluster.loop.run_until(lambda: len(rounds) > 1, timeout_s=5)
    alter_rounds(monkeypatch, lambda message: rounds[0])
    assert cluster.loop.run_until(lambda: not has_lease(cluster, light), timeout_s=1)


def test_lease_expires_while_the_machine_is_suspended(cluster, clients, monkeypatch):
    machine, read_clock_s = cluster.machines["gateway-0"], clock.time.clock_gettime
    assert has_lease(cluster, machine)
    monkeypatch.setattr(
        clock.time,
        "clock_gettime",
        lambda clock_id: (
            read_clock_s(clock_id) + LEASE_DURATION_S * (clock_id == clock.time.CLOCK_BOOTTIME)
        ),
    )
    assert not has_lease(cluster, machine)
    assert not machine.process.context.run(
        cluster.archives[machine.process].follower.lease.is_valid
    )


def test_erasure_and_progress_wait_for_the_lease_of_a_retired_gateway(cluster, clients):
    first, retired, light = cluster.list_machines("gateway")
    assert call_gateway(clients, retired, "id", "text").get_status() == "certified"
    cluster.loop.block_links(list_links(cluster, retired))
    retire_second_gateway(cluster)
    assert has_lease(cluster, retired)
    round_number = cluster.read_header().round
    cluster.loop.run_for(0.5)
    for machine in (first, light):
        gateway = cluster.gateways[machine.process]
        assert machine.process.context.run(gateway._get_progress).round < round_number
    time_erasure_s(cluster, first, "id")
    assert call_gateway(clients, retired, "id", wait_ms=0).get_status() == "UnavailableError"
