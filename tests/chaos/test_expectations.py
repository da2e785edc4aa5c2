"""Each expectation is met by one history, and violated by another that differs in one value."""

import pytest

from tests.chaos.histories import PENDING, REQUEST_ID
from venire.cluster.chaos.expectations import EXPECTATION_CHECKERS, Observations
from venire.cluster.chaos.history import Expectation, Operation, Probe


def is_met(kind, *, requests=(), operations=(), probes=(), subjects=("gateway-0",)):
    window = Expectation(kind, "", 0.0, 10.0, subjects)
    return EXPECTATION_CHECKERS[kind](Observations(requests, operations, probes), window).is_met


@pytest.mark.parametrize("kind", EXPECTATION_CHECKERS)
def test_empty_window_is_a_violation(kind):
    assert not is_met(kind)


@pytest.mark.parametrize(
    ("kind", "end_s", "is_certified", "expected"),
    [
        ("service", 9.0, True, True),
        ("service", 9.0, False, False),
        ("delay", 2.55, True, True),
        ("delay", 2.65, True, False),
        ("delay", 1.1, False, False),
        ("resumption", 1.9, True, True),
        ("resumption", 2.1, True, False),
        ("resumption", 1.9, False, False),
    ],
)
def test_timed_requests_are_compared_with_the_limit(kind, end_s, is_certified, expected):
    earlier = [Operation(-0.05, 0.05, "earlier", True)] * 3
    operations = [*earlier, Operation(1.0, end_s, "inside", is_certified)]
    assert is_met(kind, operations=operations) == expected


def test_overload_recovery_is_compared_with_the_warm_up():
    operations = [Operation(-1.0, -0.9, "warm-up", True), *[Operation(6.0, 9.0, "slow", True)] * 3]
    assert is_met("delay", operations=operations)
    assert not is_met("overload delay", operations=operations)


@pytest.mark.parametrize("is_refused", [False, True])
def test_refusal_and_takeover_need_opposite_outcomes(history, answer, refusal, is_refused):
    history.add_post(202, PENDING).add_final_reads(refusal if is_refused else answer)
    requests = [history.build_request()]
    assert is_met("refusal", requests=requests) == is_refused
    assert is_met("takeover", requests=requests, subjects=(REQUEST_ID,)) != is_refused


@pytest.mark.parametrize(("start_s", "expected"), [(9.0, False), (10.0, True)])
def test_acknowledgment_during_an_outage_is_detected(history, start_s, expected):
    history.add_post(503).add_post(202, PENDING, start_s=start_s)
    assert is_met("outage", requests=[history.build_request()]) == expected


@pytest.mark.parametrize(("retry_s", "expected"), [(9.0, "0 of 1"), (10.0, "0 of 0")])
def test_refusal_is_required_of_requests_bound_in_the_window(history, answer, retry_s, expected):
    history.add_post(503).add_post(200, answer, start_s=retry_s)
    observed, window = (
        Observations([history.build_request()], (), ()),
        Expectation("refusal", "", 0.0, 10.0),
    )
    assert EXPECTATION_CHECKERS["refusal"](observed, window) == (False, f"{expected} refused")


@pytest.mark.parametrize(("retry_s", "is_selected"), [(9.0, True), (10.0, False)])
def test_rejected_request_belongs_to_the_window_of_its_retry(history, retry_s, is_selected):
    history.add_post(429).add_post(202, PENDING, start_s=retry_s)
    observed = Observations([history.build_request()], (), ())
    assert bool(observed.select_requests(Expectation("refusal", "", 0.0, 10.0))) == is_selected


@pytest.mark.parametrize(
    ("kind", "path", "expected_status", "wrong_status"),
    [
        ("ready", "/readyz", 200, 503),
        ("unready", "/readyz", 503, 200),
        ("live", "/healthz", 200, 0),
        ("model ready", "/v2/models/venire/ready", 200, 503),
        ("model unready", "/v2/models/venire/ready", 503, 200),
        ("monitoring", "/metrics", 200, 429),
    ],
)
def test_wrong_or_missing_probe_is_detected(kind, path, expected_status, wrong_status):
    probes = [Probe(1.0, 1.1, "gateway-0", path, expected_status)]
    assert is_met(kind, probes=probes)
    assert not is_met(kind, probes=[*probes, Probe(2.0, 2.1, "gateway-0", path, wrong_status)])
    assert not is_met(kind, probes=probes, subjects=("gateway-0", "gateway-1"))


@pytest.mark.parametrize(("slow_count", "expected"), [(1, True), (2, False)])
def test_isolation_bounds_the_90th_percentile(slow_count, expected):
    operations = [
        Operation(-1.0, -0.9, "warm-up", True),
        *[Operation(6.0, 6.1, "fast", True)] * (10 - slow_count),
        *[Operation(6.0, 9.0, "slow", True)] * slow_count,
    ]
    assert is_met("isolation", operations=operations) == expected
