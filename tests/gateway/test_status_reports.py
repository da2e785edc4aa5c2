"""What a gateway reports after a restart, after an outage, and with a hung child process."""

import asyncio
import socket
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from tests.gateway.test_diagnosis import FakeGateway
from venire.gateway.health import Health
from venire.gateway.monitoring import status
from venire.gateway.monitoring.diagnosis import count_members, diagnose_service
from venire.gateway.monitoring.links import derive_dashboard_urls
from venire.gateway.monitoring.response_counts import ResponseCounts
from venire.gateway.store.interface import OutcomeCounts
from venire.gateway.store.peer_errors import NO_RESPONSE
from venire.protocol.policy import GatewaySpec
from venire.replica import processes
from venire.runtime import cancel_tasks

CHILD_ERROR = "a child process of the gateway is not responding"


@pytest.fixture
def gateway(monkeypatch, tmp_path):
    return FakeGateway(monkeypatch, tmp_path)


@pytest.fixture
def parts(gateway, monkeypatch):
    """The mocked parts of a healthy gateway with 24 nodes and one signer, and their reporter."""
    monkeypatch.setattr(status, "time", SimpleNamespace(monotonic=lambda: gateway.time_s))
    parts = MagicMock()
    policy = SimpleNamespace(
        signers=[SimpleNamespace(name="signer")], gateways=[GatewaySpec("own", "", "a:7006")]
    )
    parts.store.get_epoch.return_value = SimpleNamespace(
        policy=policy, manifests={b"model": None}, roster=range(24), reference_size=24
    )
    parts.store.get_outcome_counts = gateway.get_outcome_counts
    parts.store.find_peer_errors.return_value = {"signer": None}
    parts.store.log.find_member_errors.return_value = {"log": None}
    parts.driver.statistics = gateway.statistics
    parts.driver.count_eligible_nodes.return_value = 24
    parts.driver.executor.has_handled_round = True
    parts.driver.executor.detector.count_reported_nodes.return_value = 0
    parts.driver.executor.detector.count_required_nodes.return_value = 7
    parts.health.has_stalled_relay_or_verifier = False
    parts.health.serving_errors = {b"model": None}
    parts.health.served_model_ids = {b"model"}
    parts.health.find_model_error.return_value = None
    parts.health.find_readiness_error.return_value = None
    parts.reporter = status.StatusReporter(
        SimpleNamespace(
            name="own",
            has_ledger=True,
            data_directory=gateway.directory,
            api_listen_address="a:8080",
            https=None,
        ),
        store=parts.store,
        registrar=parts.registrar,
        driver=parts.driver,
        health=parts.health,
        response_counts=ResponseCounts(1),
        shipped_model_id=b"model",
        secret_file=parts.secret_file,
    )
    assert parts.reporter.build_overview(None).diagnosis.severity == "ok"
    return parts


def test_required_node_count_is_unknown_before_the_first_signed_round(parts):
    assert parts.reporter.build_overview(None).roles["nodes"].required_count == 7
    parts.driver.executor.has_handled_round = False
    parts.driver.executor.detector.count_required_nodes.return_value = 25
    assert "nodes" not in parts.reporter.build_overview(None).roles


@pytest.mark.parametrize(
    ("uptime_s", "has_handled_round", "is_known"),
    [(1, False, False), (1, True, True), (6, False, True)],
)
def test_signers_are_unknown_until_they_had_time_to_respond(
    gateway, parts, uptime_s, has_handled_round, is_known
):
    gateway.time_s += uptime_s
    parts.driver.executor.has_handled_round = has_handled_round
    parts.store.find_peer_errors.return_value = {"signer": NO_RESPONSE}
    assert ("signers" in parts.reporter.build_overview(None).roles) == is_known


def test_hung_relay_is_not_blamed_on_the_nodes(parts):
    parts.health.has_stalled_relay_or_verifier = True
    parts.health.find_model_error.return_value = CHILD_ERROR
    parts.driver.count_eligible_nodes.return_value = 0
    overview = parts.reporter.build_overview(None)
    assert overview.diagnosis.severity == "critical"
    assert overview.diagnosis.causes == [f"own: {CHILD_ERROR}"]
    assert overview.roles["gateways"].healthy_count == 0


def test_outcome_rates_after_an_outage_state_their_period(gateway):
    gateway.outcome_counts = None
    gateway.record_samples(13)
    gateway.outcome_counts = OutcomeCounts(0, 0)
    gateway.history.check_catch_up()
    gateway.outcome_counts = OutcomeCounts(100, 0)
    gateway.record_samples(2)
    traffic = gateway.history.compute_recent_traffic(60)
    assert (traffic.certified, traffic.outcome_duration_ms) == (600, 10_000)


def test_local_rates_after_a_restart_cover_only_the_uptime(gateway):
    gateway.record_samples(13)
    gateway.restart()
    gateway.responses.get_counter(0).add_response(503, is_tenant_call=True)
    gateway.record_samples(2)
    traffic = gateway.history.compute_recent_traffic(60)
    assert (traffic.unavailable, traffic.duration_ms) == (6, 10_000)
    assert traffic.outcome_duration_ms == 55_000  # The restart takes one of the 13 snapshots.


async def test_idle_verifier_that_hangs_is_unresponsive(monkeypatch):
    parent_socket, child_socket = socket.socketpair()
    monkeypatch.setattr(processes, "fork_child", lambda *_, **__: parent_socket)
    monkeypatch.setattr(processes, "CHILD_TICK_INTERVAL_S", 0)
    pool = processes.ProcessPool(1)
    with parent_socket, child_socket:
        task = asyncio.create_task(pool.run())
        for _ in range(100 * processes.CHILD_TIMEOUT_TICK_COUNT):
            await asyncio.sleep(0)
        is_responsive = pool.is_responsive()
        await cancel_tasks(task)
        for child in pool._children:
            child.abort()
        await asyncio.sleep(0)
    assert not is_responsive


@pytest.mark.parametrize(
    ("hung_relay_count", "is_pool_stalled", "serving_peers", "has_quorum", "can_certify"),
    [
        (0, False, [], True, True),
        (1, False, [], True, True),
        (1, False, [], False, False),
        (2, False, [], True, False),
        (0, True, [], True, False),
        (0, False, ["other"], True, False),
    ],
)
def test_gateway_with_a_hung_child_certifies_only_with_a_spare_and_no_serving_peer(
    parts, hung_relay_count, is_pool_stalled, serving_peers, has_quorum, can_certify
):
    parts.store.list_serving_peers.return_value = serving_peers
    parts.driver.is_stalled.return_value = False
    parts.driver.can_serve.return_value = has_quorum
    pool = SimpleNamespace(
        is_responsive=lambda: hung_relay_count > 0, is_stalled=lambda: is_pool_stalled
    )
    relays = [
        MagicMock(**{"is_responsive.return_value": index >= hung_relay_count}) for index in range(2)
    ]
    parts.reporter._health = health = Health(parts.store, parts.driver)
    health.update(beacon_pools=[], pools=[pool], relays=relays, frontends=[])
    diagnosis = parts.reporter.build_overview(None).diagnosis
    assert not parts.store.is_serving
    assert (health.find_model_error(b"model") is None) == can_certify
    assert diagnosis.severity == ("warning" if can_certify else "critical")
    assert "child process" in diagnosis.causes[0]


@pytest.mark.parametrize("is_current", [False, True])
def test_hung_beacon_verifier_is_an_outage_only_without_rounds(parts, is_current):
    parts.store.list_serving_peers.return_value = []
    parts.store.is_current.return_value = is_current
    parts.driver.is_stalled.return_value = False
    pool = SimpleNamespace(is_responsive=lambda: False, is_stalled=lambda: True)
    parts.reporter._health = health = Health(parts.store, parts.driver)
    health.update(beacon_pools=[pool], pools=[], relays=[], frontends=[])
    diagnosis = parts.reporter.build_overview(None).diagnosis
    assert diagnosis.severity == ("warning" if is_current else "critical")
    assert "child process" in diagnosis.causes[0]


def test_hung_child_is_no_outage_while_requests_are_certified(gateway):
    gateway.record_samples(3)
    gateway.outcome_counts = OutcomeCounts(100, 0)
    roles = {
        "gateways": count_members({"own": CHILD_ERROR, "other": "not serving"}, required_count=1),
        "light_gateways": count_members({}, required_count=0),
    }
    recent = gateway.history.compute_recent_traffic(10)
    diagnosis = diagnose_service(
        roles, recent, name="own", is_current=True, log_error=None, other_errors=[]
    )
    assert diagnosis.severity == "warning"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the policy lists no client ports")
def test_dashboard_link_has_the_client_port_of_its_gateway():
    """The gateway `far` serves clients on port 9443, so its link must have that or be omitted."""
    gateways = [GatewaySpec(name, "", f"{name}.example:7006") for name in ("own", "far")]
    urls = derive_dashboard_urls(gateways, own_name="own", api_port=8443, is_https=True)
    assert urls.get("far") in (None, "https://far.example:9443/")
