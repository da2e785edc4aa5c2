"""One checker per promise that depends on the faults in force. An empty window is a violation."""

import math
import statistics
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Final, NamedTuple

from venire.cluster.chaos.history import (
    MODEL_READINESS_PATH,
    WARM_UP_S,
    Expectation,
    ExpectationKind,
    Operation,
    Probe,
)
from venire.cluster.chaos.promises import RequestHistory
from venire.protocol.limits import DEFAULT_DEADLINE_MS

MAX_DELAY_S: Final = 1.5
MAX_RESUMPTION_S: Final = 2.0


@dataclass(frozen=True)
class Observations:
    requests: Sequence[RequestHistory]
    operations: Sequence[Operation]
    probes: Sequence[Probe]

    def select_operations(self, window: Expectation) -> list[Operation]:
        return [item for item in self.operations if window.start_s <= item.start_s < window.end_s]

    def select_requests(self, window: Expectation) -> list[RequestHistory]:
        """Return the requests that were first submitted, and not rejected with 429, in `window`."""
        return [
            request
            for request in self.requests
            if (
                times_s := [
                    call.start_s for call in request.calls if call.text_hash and call.status != 429
                ]
            )
            and window.start_s <= min(times_s) < window.end_s
        ]


class Verdict(NamedTuple):
    is_met: bool
    measurement: str


def check_service(observed: Observations, window: Expectation) -> Verdict:
    operations = observed.select_operations(window)
    count = sum(item.is_certified for item in operations)
    latency_s = max((item.end_s - item.start_s for item in operations), default=0.0)
    return Verdict(
        0 < count == len(operations),
        f"{count} of {len(operations)} certified, slowest {latency_s:.2f} s",
    )


def check_delay(
    observed: Observations,
    window: Expectation,
    *,
    baseline_end_s: float = math.inf,
    quantile: float = 1.0,
) -> Verdict:
    """The delay is a quantile of the latencies in `window` minus the baseline's median."""
    service = check_service(observed, window)
    if not service.is_met:
        return service
    median_s = statistics.median(
        item.end_s - item.start_s for item in observed.operations if item.start_s < baseline_end_s
    )
    latencies_s = sorted(item.end_s - item.start_s for item in observed.select_operations(window))
    delay_s = latencies_s[math.ceil(quantile * len(latencies_s)) - 1] - median_s
    return Verdict(delay_s <= MAX_DELAY_S, f"{service.measurement}, delay {delay_s:.2f} s")


def check_resumption(observed: Observations, window: Expectation) -> Verdict:
    times_s = [item.end_s for item in observed.select_operations(window) if item.is_certified]
    elapsed_s = min(times_s, default=float("inf")) - window.start_s
    return Verdict(elapsed_s <= MAX_RESUMPTION_S, f"first new answer after {elapsed_s:.2f} s")


def _check_outcomes(requests: Sequence[RequestHistory], expected_status: str) -> Verdict:
    count = sum(request.collect_outcomes() == {expected_status} for request in requests)
    return Verdict(0 < count == len(requests), f"{count} of {len(requests)} {expected_status}")


def check_refusal(observed: Observations, window: Expectation) -> Verdict:
    """Bulk items, and requests that only a later retry binds, have deadlines beyond the fault."""
    requests = [
        request
        for request in observed.select_requests(window)
        if any(call.start_s < window.end_s for call, _ in request.select_responses(200, 202, 409))
        and all((call.deadline_ms or 0) <= DEFAULT_DEADLINE_MS for call in request.calls)
    ]
    return _check_outcomes(requests, "refused")


def check_takeover(observed: Observations, window: Expectation) -> Verdict:
    requests = [item for item in observed.requests if item.calls[0].request_id in window.subjects]
    return _check_outcomes(requests, "certified")


def check_outage(observed: Observations, window: Expectation) -> Verdict:
    requests = observed.select_requests(window)
    count = sum(request.find_first_end_s(200, 202, 409) < window.end_s for request in requests)
    return Verdict(count == 0 < len(requests), f"{count} of {len(requests)} acknowledged")


def check_probes(
    observed: Observations, window: Expectation, *, path: str, is_success_expected: bool
) -> Verdict:
    probes = [
        probe
        for probe in observed.probes
        if probe.path == path
        and probe.name in window.subjects
        and window.start_s <= probe.start_s <= probe.end_s < window.end_s
    ]
    names = {probe.name for probe in probes if (probe.status == 200) != is_success_expected}
    names |= set(window.subjects) - {probe.name for probe in probes}
    suffix = f", wrong or missing for {', '.join(sorted(names))}" if names else ""
    return Verdict(bool(probes) and not names, f"{len(probes)} probes of {path}{suffix}")


EXPECTATION_CHECKERS: Final[
    dict[ExpectationKind, Callable[[Observations, Expectation], Verdict]]
] = {
    "service": check_service,
    "delay": check_delay,
    # An overload raises the median of the whole run.
    "overload delay": partial(check_delay, baseline_end_s=WARM_UP_S),
    # An overload is unmeasured in its first 2 s of 20, so this bounds the 90th percentile.
    "isolation": partial(check_delay, baseline_end_s=WARM_UP_S, quantile=0.9),
    "resumption": check_resumption,
    "refusal": check_refusal,
    "takeover": check_takeover,
    "outage": check_outage,
    "ready": partial(check_probes, path="/readyz", is_success_expected=True),
    "unready": partial(check_probes, path="/readyz", is_success_expected=False),
    "live": partial(check_probes, path="/healthz", is_success_expected=True),
    "model ready": partial(check_probes, path=MODEL_READINESS_PATH, is_success_expected=True),
    "model unready": partial(check_probes, path=MODEL_READINESS_PATH, is_success_expected=False),
    "monitoring": partial(check_probes, path="/metrics", is_success_expected=True),
}
