"""Recent latencies, and the warning when they are far above normal."""

import asyncio

import pytest

from tests.gateway.test_status_reports import gateway, parts  # noqa: F401
from tests.support.traces import MODEL_ID, build_trace
from venire.gateway.monitoring.overview import HISTORY_SAMPLE_COUNT, SAMPLE_INTERVAL_S


@pytest.fixture
def settle_batches(gateway, parts):  # noqa: F811
    """Each call fills one sample and returns the overview. The normal p99 starts at 60 ms."""
    gateway.history = parts.reporter.history

    async def append_entry(entry, payload):
        gateway.time_s += entry
        return True

    parts.store.append_entry = append_entry

    def settle_batches(batch_count=3, *, append_s=0.01, **fields):
        end_s = gateway.time_s + SAMPLE_INTERVAL_S
        for _ in range(batch_count):
            asyncio.run(parts.log.append_entry(append_s))
            gateway.statistics.add_trace(build_trace(**fields))
        gateway.time_s = end_s - SAMPLE_INTERVAL_S
        gateway.record_samples(1)
        return parts.reporter.build_overview(None)

    for expected_ms in (None, None, 60):
        assert settle_batches().model_latencies[0].normal_p99_ms == expected_ms
    return settle_batches


def test_p99_is_the_latency_of_the_oldest_request_of_a_slow_batch(gateway, settle_batches):  # noqa: F811
    gateway.time_s += 70
    gateway.record_samples(1)
    gateway.time_s += 1
    gateway.statistics.add_trace(build_trace(request_count=98))
    gateway.time_s -= 1
    overview = settle_batches(1, request_count=2, check=3_300, max_queue_ms=60)
    for total in (
        overview.last_minute.latencies["total"],
        gateway.list_samples()[-1].latencies["total"],
    ):
        assert (total.p50_ms, total.p99_ms) == (60, 3_400)
    assert overview.last_minute.latencies["check"].p99_ms == 3_300


@pytest.mark.parametrize(
    ("fields", "expected_cause"),
    [
        ({"draw": 1500, "append_s": 1.4}, "draw takes 1,500 ms, and waits for the log members"),
        ({"settle": 1500}, "settle takes 1,500 ms, and waits for the signers"),
        ({"check": 900, "queue": 5000}, "check takes 900 ms, and waits for nodes"),
        (
            {"queue": 2000},
            "queue takes 2,000 ms, and waits for capacity, which earlier batches use",
        ),
    ],
)
def test_slow_answers_name_their_stage_and_role(settle_batches, fields, expected_cause):
    diagnosis = settle_batches(**fields).diagnosis
    assert (diagnosis.severity, diagnosis.summary) == ("warning", "Answers are slow")
    (cause,) = diagnosis.causes
    assert cause.startswith("model clauses: p50 60 ms, p99 ")
    assert cause.endswith(f"(normally 60 ms); the stage {expected_cause}")
    for _ in range(6):
        diagnosis = settle_batches().diagnosis
    assert diagnosis.severity == "ok"


@pytest.mark.parametrize(
    "fields",
    [
        {"check": 900},
        {"check": 5000, "batch_count": 2},
        {"queue": 60_000, "is_background": True},
        {"check": 5000, "model_id": b"a model without a history"},
    ],
)
def test_expected_latencies_are_no_warning(settle_batches, fields):
    assert settle_batches(**fields).diagnosis.severity == "ok"


def test_one_percent_of_slow_requests_is_no_warning(settle_batches):
    settle_batches(request_count=100)
    assert settle_batches(check=5000).diagnosis.severity == "ok"


def test_normal_survives_a_restart(gateway, settle_batches):  # noqa: F811
    gateway.restart()
    assert gateway.history.compute_normal_p99_ms(MODEL_ID) == 60


def test_slowdown_becomes_normal_only_after_an_hour(settle_batches):
    severities = [
        settle_batches(check=2000).diagnosis.severity for _ in range(HISTORY_SAMPLE_COUNT)
    ]
    assert set(severities[:-3]) == {"warning"}
    assert settle_batches(check=2000).model_latencies[0].normal_p99_ms == 2050
