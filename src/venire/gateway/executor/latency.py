"""Estimates how long a task takes, and derives every timeout from that.

A reply time is the sum of whole network round trips, which follow from the node's distance and
the task's bytes, and of a service time, which includes all computing and queueing.
"""

import math
from collections import deque
from dataclasses import dataclass, field
from statistics import median_low
from typing import Final

from venire.gateway.executor.request import TASK_OVERHEAD_MS
from venire.protocol.messages import MAX_TASK_DATA_SIZE_BYTES

# Added to every timeout, for the scheduling jitter of three processes.
TIMEOUT_MARGIN_MS: Final = 8.0
# A task's shortest time to live.
MIN_TTL_MS: Final = 3_000
# How much slower than expected a node, a task or a batch may be, as on a CPU without VNNI. Hence
# it is also the factor by which timeouts back off and the background yields.
MAX_SLOWDOWN: Final = 4
SAMPLE_COUNT: Final = 3
# What fits the 10 packets of RFC 6928 once it is compressed. A connection is idle between tasks,
# so each transfer is in slow start.
_INITIAL_TCP_WINDOW_BYTES: Final = 17_500


class DurationEstimate:
    """The median of the latest samples, scaled up for work that costs more than theirs did."""

    def __init__(self) -> None:
        self._costs_ms: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self._durations_ms: deque[float] = deque(maxlen=SAMPLE_COUNT)
        self.median_cost_ms = self.median_ms = self.max_ms = 0.0

    def add_sample(self, *, cost_ms: float, duration_ms: float) -> None:
        self._costs_ms.append(cost_ms)
        self._durations_ms.append(duration_ms)
        self.median_cost_ms = median_low(self._costs_ms)
        self.median_ms, self.max_ms = median_low(self._durations_ms), max(self._durations_ms)

    def estimate_ms(self, cost_ms: float, *, min_ms: float = math.inf) -> float:
        """Cheaper work is scaled down too, as far as `min_ms`."""
        if not self._costs_ms:
            return MAX_SLOWDOWN * (cost_ms + TIMEOUT_MARGIN_MS)
        ratio = (cost_ms + TASK_OVERHEAD_MS) / (self.median_cost_ms + TASK_OVERHEAD_MS)
        return max(self.median_ms * ratio, min(self.median_ms, min_ms))


@dataclass(frozen=True, slots=True)
class LatencyEstimates:
    """The service times of the first claim, the median vote and a batch, and a batch's total."""

    claim: DurationEstimate = field(default_factory=DurationEstimate)
    vote: DurationEstimate = field(default_factory=DurationEstimate)
    batch_service: DurationEstimate = field(default_factory=DurationEstimate)
    batch_total: DurationEstimate = field(default_factory=DurationEstimate)


def count_round_trips(size_bytes: int) -> int:
    """Return the round trips in which TCP delivers `size_bytes` and a short reply returns."""
    return max(math.ceil(math.log2(size_bytes / _INITIAL_TCP_WINDOW_BYTES + 1)), 1)


def compute_transfer_limit_bytes(*, duration_ms: float, round_trip_ms: float) -> float:
    """Return what TCP delivers in `duration_ms`, rounded up to whole round trips."""
    if duration_ms >= count_round_trips(MAX_TASK_DATA_SIZE_BYTES) * round_trip_ms:
        return math.inf
    return _INITIAL_TCP_WINDOW_BYTES * (math.exp2(duration_ms // round_trip_ms + 1) - 1)


def compute_service_time_ms(
    reply_time_ms: float, *, round_trip_ms: float, round_trip_count: int
) -> float:
    """A warm connection needs fewer than `round_trip_count`, so subtract only those that fit."""
    service_time_ms = reply_time_ms - round_trip_count * round_trip_ms
    return service_time_ms if service_time_ms >= 0 else reply_time_ms % round_trip_ms


def compute_timeout_ms(
    median_service_ms: float, *, round_trip_ms: float = 0.0, round_trip_count: int = 1
) -> float:
    """Return the reply time at which a node is late.

    Tasks that share a queue finish evenly between 0 and twice the median. Half a round trip
    allows for the network's jitter.
    """
    return 2 * median_service_ms + TIMEOUT_MARGIN_MS + (round_trip_count + 0.5) * round_trip_ms


def compute_ttl_ms(timeout_ms: float) -> int:
    return max(round(MAX_SLOWDOWN * timeout_ms), MIN_TTL_MS)
