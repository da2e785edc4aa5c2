"""Faults that the dashboard's tests do not inject into a cluster."""

from types import SimpleNamespace

import pytest

from venire.gateway.executor.statistics import BatchStatistics
from venire.gateway.monitoring import traffic
from venire.gateway.monitoring.diagnosis import diagnose_service
from venire.gateway.monitoring.response_counts import ResponseCounts
from venire.gateway.store.interface import OutcomeCounts
from venire.gateway.store.peer_errors import SignerMonitor
from venire.protocol.api import Diagnosis, RoleStatus


class FakeGateway:
    def __init__(self, monkeypatch):
        self.time_s, self.outcome_counts = 0, OutcomeCounts(0, 0)
        clock = SimpleNamespace(monotonic=lambda: self.time_s, time=lambda: self.time_s)
        monkeypatch.setattr(traffic, "time", clock)
        self.statistics, self.responses = BatchStatistics(), ResponseCounts(2)
        self.history = traffic.TrafficHistory(self, self.statistics, self.responses)

    def get_outcome_counts(self):
        return self.outcome_counts

    def record_samples(self, sample_count):
        for _ in range(sample_count):
            self.time_s += traffic.SAMPLE_INTERVAL_S
            self.history.record_sample()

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
def gateway(monkeypatch):
    return FakeGateway(monkeypatch)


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


@pytest.mark.parametrize(("slow_count", "expected_p99_ms"), [(1, 1), (2, None)])
def test_p99_is_the_bound_of_its_bucket(gateway, slow_count, expected_p99_ms):
    counts = gateway.statistics.stage_durations["total"].counts
    counts[0], counts[-1] = 100 - slow_count, slow_count
    assert gateway.history.compute_recent_traffic(60).latencies["total"].p99_ms == expected_p99_ms
    gateway.record_samples(13)
    assert gateway.history.compute_recent_traffic(60).latencies == {}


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
