"""Faults that the dashboard's tests do not inject into a cluster."""

from types import SimpleNamespace

import msgspec
import pytest

from venire.archive.peer_errors import SignerMonitor
from venire.feed.interface import OutcomeCounts
from venire.gateway.monitoring import batches, latency, traffic
from venire.gateway.monitoring.batches import BatchStatistics
from venire.gateway.monitoring.diagnosis import count_members, diagnose_service, remove_symptoms
from venire.gateway.monitoring.history_file import HistoryFile
from venire.gateway.monitoring.links import derive_dashboard_urls
from venire.gateway.monitoring.overview import HISTORY_SAMPLE_COUNT, Traffic
from venire.gateway.monitoring.response_counts import ResponseCounts
from venire.protocol.api import Diagnosis, RoleStatus
from venire.protocol.policy import GatewaySpec


class FakeGateway:
    def __init__(self, monkeypatch, directory):
        self.directory = directory
        self.time_s, self.outcome_counts = 0, OutcomeCounts(0, 0)
        clock = SimpleNamespace(monotonic=lambda: self.time_s, time=lambda: self.time_s)
        for module in (traffic, batches, latency):
            monkeypatch.setattr(module, "time", clock)
        self.restart()

    def restart(self):
        self.file = HistoryFile(self.directory)
        self.statistics, self.responses = BatchStatistics(), ResponseCounts(2)
        self.history = traffic.TrafficHistory(self, self.statistics, self.responses, self.directory)

    def list_samples(self):
        return msgspec.json.decode(self.history.encode_samples(), type=list[Traffic])

    def get_outcome_counts(self):
        return self.outcome_counts

    def record_samples(self, sample_count):
        for _ in range(sample_count):
            self.time_s += traffic.SAMPLE_INTERVAL_S
            self.history.record_sample()
            self.file.store_last_sample(self.history._encoded_samples)

    def diagnose_service(self, own_error=None, **roles):
        counts = {"total_count": 2, "healthy_count": 2, "required_count": 1}
        roles |= {
            "gateways": RoleStatus(**counts, errors={"own": own_error, "other": None}),
            "light_gateways": RoleStatus(**counts),
        }
        recent = self.history.compute_recent_traffic(10)
        return diagnose_service(
            roles, recent, name="own", is_current=True, log_error=None, other_errors=[]
        )


@pytest.fixture
def gateway(monkeypatch, tmp_path):
    return FakeGateway(monkeypatch, tmp_path)


def test_failed_requests_are_a_warning_until_they_leave_the_window(gateway):
    gateway.outcome_counts = OutcomeCounts(50, 1)
    for index in range(2):
        gateway.responses.get_counter(index).add_response(503, is_tenant_call=True)
    gateway.record_samples(1)
    assert gateway.diagnose_service() == Diagnosis(
        "warning",
        "Some requests get no answer",
        [
            "12 requests a minute are refused at their deadline",
            "24 requests a minute get HTTP 503 at this gateway",
        ],
    )
    gateway.record_samples(2)
    assert gateway.diagnose_service().severity == "ok"


def test_own_fault_is_no_outage_while_another_gateway_serves(gateway):
    assert gateway.diagnose_service("stalled") == Diagnosis(
        "warning", "Clients get answers only from other gateways", ["own: stalled"]
    )


def test_role_below_its_minimum_is_never_reported_as_answering(gateway):
    signers = RoleStatus(total_count=5, healthy_count=2, required_count=3)
    assert gateway.diagnose_service(signers=signers) == Diagnosis(
        "warning", "Answers may stop", ["2 of 5 signers work, and answers need 3"]
    )


@pytest.mark.parametrize(
    ("healthy_count", "total_count", "required_count", "expected_severity"),
    [(8, 23, 6, "ok"), (7, 23, 6, "warning"), (3, 3, 2, "ok"), (1290, 4000, 1176, "warning")],
)
def test_low_node_margin_is_a_warning(
    gateway, healthy_count, total_count, required_count, expected_severity
):
    nodes = RoleStatus(
        total_count=total_count, healthy_count=healthy_count, required_count=required_count
    )
    assert gateway.diagnose_service(nodes=nodes).severity == expected_severity


@pytest.mark.parametrize(
    ("node_count", "other_error", "expected_errors"),
    [
        (3, "not serving", [None, None, "no response"]),
        (3, None, ["too few nodes", None, "no response"]),
        (6, "not serving", ["too few nodes", "not serving", "no response"]),
    ],
)
def test_gateways_are_not_blamed_for_an_outage_of_nodes(node_count, other_error, expected_errors):
    errors = {"own": "too few nodes", "other": other_error, "dead": "no response"}
    roles = {
        "gateways": count_members(errors, required_count=1),
        "light_gateways": count_members({}, required_count=0),
        "nodes": RoleStatus(total_count=23, healthy_count=node_count, required_count=6),
    }
    gateways = remove_symptoms(roles, is_current=True)["gateways"]
    assert list(gateways.errors.values()) == expected_errors
    assert gateways.healthy_count == expected_errors.count(None)


@pytest.mark.parametrize(("downtime_s", "expected_rate"), [(15, 300), (600, 0)])
def test_restart_keeps_the_samples_and_the_rate_of_the_last_minute(
    gateway, downtime_s, expected_rate
):
    gateway.record_samples(1)
    gateway.outcome_counts = OutcomeCounts(100, 0)
    gateway.record_samples(1)
    samples = gateway.list_samples()
    (path,) = gateway.directory.iterdir()
    path.write_bytes(path.read_bytes() + b'{"time_ms": 1')
    gateway.time_s, gateway.outcome_counts = gateway.time_s + downtime_s, OutcomeCounts(125, 0)
    gateway.restart()
    gateway.record_samples(1)
    assert gateway.history.compute_recent_traffic(60).certified == expected_rate
    *earlier_samples, last = gateway.file.read_samples()
    assert earlier_samples == samples
    assert (last.duration_ms, last.certified) == (1000 * traffic.SAMPLE_INTERVAL_S, 0)


def test_history_file_is_bounded_and_expires(gateway):
    gateway.record_samples(3 * HISTORY_SAMPLE_COUNT)
    assert len(gateway.file.read_samples()) < 2 * HISTORY_SAMPLE_COUNT
    gateway.time_s += 3600 - 1
    gateway.restart()
    assert len(gateway.list_samples()) == 1


def test_unwritable_history_file_keeps_the_samples_in_memory(gateway):
    gateway.directory /= "file"
    gateway.directory.touch()
    gateway.restart()
    gateway.record_samples(2)
    assert len(gateway.list_samples()) == 2


def test_dashboard_urls_follow_the_node_addresses():
    addresses = {"own": "a.example:7006", "near": "a.example:7007", "far": "[fd00::1]:9006"}
    gateways = [GatewaySpec(name, "", address) for name, address in addresses.items()]
    api_ports = {"own": 8443, "near": 8444, "far": 8443}
    assert derive_dashboard_urls(gateways, api_ports, own_name="own", is_https=True) == {
        "near": "https://a.example:8444/",
        "far": "https://[fd00::1]:8443/",
    }


def test_signer_that_answers_polls_can_be_at_fault():
    names = ["healthy", "invalid", "idle", "skewed"]
    readings = {name: SimpleNamespace(time_ms=60_000 * (1 + (name == "skewed"))) for name in names}
    policy = SimpleNamespace(signers=[SimpleNamespace(name=name, clock_key=name) for name in names])
    monitor = SignerMonitor(
        SimpleNamespace(
            time_ms=60_000,
            tables=SimpleNamespace(clocks=SimpleNamespace(rows=readings)),
            membership=SimpleNamespace(epoch=SimpleNamespace(policy=policy)),
        )
    )
    for name in names:
        monitor.record_share(name, 90 if name == "idle" else 100)
    assert monitor.find_errors(live_names=names, excluded_names=["invalid"], is_current=True) == {
        "healthy": None,
        "invalid": "invalid beacon shares",
        "idle": "not signing (catching up, cut off from the log, or missing its key)",
        "skewed": "clock readings are missing or wrong",
    }
