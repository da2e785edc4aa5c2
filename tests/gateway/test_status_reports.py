"""What a gateway reports after a restart, after an outage, and with a hung child process."""

import asyncio
import socket
import time
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace
from unittest.mock import MagicMock

import pytest

from tests.gateway.test_diagnosis import FakeGateway
from tests.gateway.test_tenant_directory import start_network
from venire.feed.interface import OutcomeCounts
from venire.feed.messages import NO_RESPONSE
from venire.gateway.monitoring import status
from venire.gateway.monitoring.diagnosis import count_members, diagnose_service
from venire.gateway.monitoring.health import Health
from venire.gateway.monitoring.latency import TimedLog
from venire.gateway.monitoring.links import derive_dashboard_urls
from venire.gateway.monitoring.response_counts import ResponseCounts
from venire.protocol.policy import GatewaySpec
from venire.replica import processes
from venire.replica.disk_forecast import MAX_FORECAST_S
from venire.runtime import cancel_tasks
from venire.transport.authority import (
    create_authority,
    generate_key_and_request,
    issue_certificate,
    issue_tls_files,
)
from venire.transport.tls import get_peer_expiry_time_s

CHILD_ERROR = "a child process of the gateway is not responding"


@pytest.fixture
def gateway(monkeypatch, tmp_path):
    return FakeGateway(monkeypatch, tmp_path)


@pytest.fixture
def parts(gateway, monkeypatch):
    """The mocked parts of a healthy gateway with 24 nodes and one signer, and their reporter."""
    monkeypatch.setattr(
        status, "time", SimpleNamespace(monotonic=lambda: gateway.time_s, time=time.time)
    )
    parts = MagicMock()
    parts.log = TimedLog(parts.store)
    policy = SimpleNamespace(
        signers=[SimpleNamespace(name="signer")],
        gateways=[GatewaySpec("own", "", "a:7006")],
        rules_version=3,
        get_model_name=lambda model_id: "clauses",
    )
    parts.store.get_epoch.return_value = SimpleNamespace(
        policy=policy, manifests={b"model": None}, roster=range(24), reference_size=24
    )
    parts.store.get_outcome_counts = gateway.get_outcome_counts
    parts.store.find_peer_errors.return_value = {"signer": None}
    parts.store.log.find_member_errors.return_value = {"log": None}
    parts.driver.statistics = gateway.statistics
    parts.driver.count_eligible_nodes.return_value = 24
    parts.driver.count_members_by_state.return_value = {"offline": 0}
    parts.driver.executor.has_handled_round = True
    parts.driver.executor.detector.count_reported_nodes.return_value = 0
    parts.driver.executor.detector.count_required_nodes.return_value = 7
    parts.health.has_stalled_relay_or_verifier = False
    parts.health.serving_errors = {b"model": None}
    parts.health.served_model_ids = {b"model"}
    parts.health.find_model_error.return_value = None
    parts.health.find_readiness_error.return_value = None
    parts.store.get_api_ports.return_value = {}
    parts.store.get_disk_forecasts.return_value = {}
    parts.store.log.get_member_transports.return_value = {}
    parts.store.get_peer_expiry_times.return_value = {}
    parts.authority = create_authority()
    parts.tls = issue_tls_files(parts.authority, gateway.directory, role="gateway", name="own")
    parts.reporter = status.StatusReporter(
        SimpleNamespace(
            name="own",
            has_ledger=True,
            data_directory=gateway.directory,
            tls=parts.tls,
            https=None,
        ),
        store=parts.store,
        registrar=parts.registrar,
        driver=parts.driver,
        health=parts.health,
        response_counts=ResponseCounts(1),
        shipped_model_id=b"model",
        secret_file=parts.secret_file,
        log=parts.log,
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


@pytest.mark.parametrize("api_ports", [{}, {"far": 0}, {"far": 9443}])
def test_dashboard_link_has_the_client_port_of_its_gateway(api_ports):
    """The gateway `far` serves clients on port 9443, so its link must have that or be omitted."""
    gateways = [GatewaySpec(name, "", f"{name}.example:7006") for name in ("own", "far")]
    urls = derive_dashboard_urls(gateways, {"own": 8443} | api_ports, own_name="own", is_https=True)
    assert urls == ({"far": "https://far.example:9443/"} if api_ports.get("far") else {})


@pytest.mark.parametrize(
    ("name", "day_count", "expected_text"),
    [
        ("own", 61, None),
        ("own", 59, "own: the TLS certificate expires on"),
        ("signer", 59, "signer: the TLS certificate expires on"),
        ("log", -1, "log: the TLS certificate expired on"),
    ],
)
def test_expiring_certificate_is_a_warning(parts, name, day_count, expected_text):
    expiry_time = datetime.now(UTC) + timedelta(days=day_count)
    transport = MagicMock()
    transport.get_extra_info.return_value = {"notAfter": f"{expiry_time:%b %d %H:%M:%S %Y} GMT"}
    if name == "own":
        certificate_pem = issue_certificate(
            parts.authority,
            generate_key_and_request()[1],
            role="gateway",
            name=name,
            validity_days=day_count,
        )
        parts.tls.certificate_path.write_text(certificate_pem)
    elif name == "signer":
        parts.store.get_peer_expiry_times.return_value = {name: get_peer_expiry_time_s(transport)}
    else:
        parts.store.log.get_member_transports.return_value = {name: transport}
    overview = parts.reporter.build_overview(None)
    assert overview.certificate_expiry_times_s.keys() == {"CA", "own", name}
    assert overview.diagnosis.severity == ("warning" if expected_text else "ok")
    assert all(cause.startswith(expected_text) for cause in overview.diagnosis.causes)


def test_gateways_learn_the_client_ports_of_each_other():
    with start_network() as (cluster, _):
        stores = [gateway.store for gateway in cluster.gateways.values()]
        for port, store in enumerate(stores, 9000):
            store._api_port = port
        cluster.loop.run_for(1)
        expected_ports = {store.name: port for port, store in enumerate(stores, 9000)}
        assert len(expected_ports) == 3
        for process, gateway in cluster.gateways.items():
            assert process.context.run(gateway.store.get_api_ports) == expected_ports


@pytest.mark.parametrize(
    ("duration_s", "expected_text"),
    [(14 * 86_400, None), (14 * 86_400 - 1, "within 14 days,"), (0, "within 1 day,")],
)
def test_filling_disk_is_a_warning(parts, duration_s, expected_text):
    parts.store.get_disk_forecasts.return_value = {"signer": duration_s}
    diagnosis = parts.reporter.build_overview(None).diagnosis
    assert diagnosis.severity == ("warning" if expected_text else "ok")
    assert all(
        f"signer: the disk will be full {expected_text}" in item for item in diagnosis.causes
    )


def test_gateways_learn_the_disk_forecasts_of_all_replicas():
    with start_network() as (cluster, _):
        cluster.archives[cluster.machines["gateway-1"].process].follower.disk_forecast.full_in_s = 7
        cluster.loop.run_for(1)
        for process, gateway in cluster.gateways.items():
            forecasts_s = process.context.run(gateway.store.get_disk_forecasts)
            assert (forecasts_s["gateway-1"], forecasts_s["signer-0"]) == (7, MAX_FORECAST_S)
