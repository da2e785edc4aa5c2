"""Rates and latencies of merged samples. A request that is not certified has infinite latency."""

import math
from collections.abc import Sequence
from fractions import Fraction
from typing import Final

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike

from venire.cluster.bench.results import Outcome, Samples

# The p99 up to which a rate counts as sustained.
LATENCY_TARGET_MS: Final = 1000
# The target must also hold in every window of this length.
WINDOW_S: Final = 5
# A run is invalid above these p99s: a sixth of the strictest latency target, and the delay at
# which a request has missed every target before a gateway sees it.
_MAX_GENERATOR_LAG_MS: Final = 50
_MAX_SEND_DELAY_MS: Final = LATENCY_TARGET_MS


class Percentiles(Struct, frozen=True):
    """JSON has no infinity, so there an infinite value is null."""

    p50: float
    p99: float
    p99_9: float
    max: float


class WindowStatistics(Struct, frozen=True, kw_only=True):
    """The requests that were scheduled in one interval, whenever they ended."""

    start_s: float
    duration_s: float
    request_count: int
    outcome_counts: dict[str, int]
    certified_share: float
    offered_per_minute: float
    certified_per_minute: float
    latency_ms: Percentiles
    # From the scheduled time until the generator began the request, and until it wrote it.
    generator_lag_ms: Percentiles
    send_delay_ms: Percentiles


def compute_percentiles(values: ArrayLike) -> Percentiles:
    """Return nearest-rank percentiles, which are defined for infinite values, or zeros if empty."""
    ordered = np.sort(values) if np.size(values) else np.zeros(1)
    ranks = (math.ceil(Fraction(len(ordered) * share, 1000)) for share in (500, 990, 999, 1000))
    return Percentiles(*(float(ordered[rank - 1]) for rank in ranks))


class SampleTable:
    def __init__(self, parts: Sequence[Samples]) -> None:
        offsets_s = np.concatenate([part.offsets_s for part in parts])
        order = np.argsort(offsets_s)
        self._offsets_s = offsets_s[order]
        self._outcomes = np.frombuffer(b"".join(part.outcomes for part in parts), np.uint8)[order]
        loop_lags_s = np.concatenate([part.loop_lags_s or part.lags_s for part in parts])
        self._lags_ms = 1000 * loop_lags_s[order]
        self._send_delays_ms = 1000 * np.concatenate([part.lags_s for part in parts])[order]
        self._latencies_ms = 1000 * np.concatenate([part.latencies_s for part in parts])[order]
        self._latencies_ms[self._outcomes != Outcome.CERTIFIED] = math.inf

    def summarize_window(self, start_s: float, end_s: float) -> WindowStatistics:
        rows = slice(*np.searchsorted(self._offsets_s, [start_s, end_s]))
        counts = np.bincount(self._outcomes[rows], minlength=len(Outcome)).tolist()
        request_count, duration_s = sum(counts), end_s - start_s
        return WindowStatistics(
            start_s=start_s,
            duration_s=duration_s,
            request_count=request_count,
            outcome_counts={outcome.name.lower(): counts[outcome] for outcome in Outcome},
            certified_share=counts[Outcome.CERTIFIED] / max(request_count, 1),
            offered_per_minute=60 * request_count / duration_s,
            certified_per_minute=60 * counts[Outcome.CERTIFIED] / duration_s,
            latency_ms=compute_percentiles(self._latencies_ms[rows]),
            generator_lag_ms=compute_percentiles(self._lags_ms[rows]),
            send_delay_ms=compute_percentiles(self._send_delays_ms[rows]),
        )

    def count_answers(self, window: WindowStatistics) -> int:
        """Return how many certified answers arrived in `window`, whenever they were scheduled."""
        arrivals_s = self._offsets_s + self._latencies_ms / 1000 - window.start_s
        return int(np.count_nonzero((arrivals_s >= 0) & (arrivals_s < window.duration_s)))

    def build_timeline(self, start_s: float, end_s: float) -> list[WindowStatistics]:
        return [
            self.summarize_window(start_s + second, min(start_s + second + 1, end_s))
            for second in range(math.ceil(end_s - start_s))
        ]

    def find_slowest_window(self, start_s: float, end_s: float) -> WindowStatistics:
        """Return the window with the highest p99. One starts at every second."""
        windows = (
            self.summarize_window(start_s + second, min(start_s + second + WINDOW_S, end_s))
            for second in range(max(math.ceil(end_s - start_s) - WINDOW_S, 0) + 1)
        )
        return max(windows, key=lambda window: window.latency_ms.p99)

    def describe_lag(self, start_s: float, end_s: float) -> str | None:
        """Return why the requests of an interval were not offered as scheduled, or None."""
        window = self.summarize_window(start_s, end_s)
        if (lag_ms := window.generator_lag_ms.p99) > _MAX_GENERATOR_LAG_MS:
            return (
                f"the generator's lag has a p99 of {lag_ms:.0f} ms, above {_MAX_GENERATOR_LAG_MS}; "
                "it needs idle cores or more --processes"
            )
        if (delay_ms := window.send_delay_ms.p99) > _MAX_SEND_DELAY_MS:
            return (
                f"the wait for a connection has a p99 of {delay_ms:.0f} ms, above "
                f"{_MAX_SEND_DELAY_MS}; open more in advance with --connections"
            )
        return None

    def measure_recovery_s(self, start_s: float, end_s: float) -> float:
        """Return the time from `start_s` after which every second meets the latency target."""
        timeline = self.build_timeline(start_s, end_s)
        second_count = len(timeline)
        while second_count and timeline[second_count - 1].latency_ms.p99 <= LATENCY_TARGET_MS:
            second_count -= 1
        return math.inf if second_count == len(timeline) else second_count
