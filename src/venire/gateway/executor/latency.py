"""Estimates how long a task takes, and derives every timeout from that.

A reply time is the sum of whole network round trips, which follow from the node's distance and
the task's bytes, and of a service time, which includes all computing and queueing.
"""

import math
from bisect import insort
from collections import deque
from dataclasses import dataclass, field
from statistics import median_low
from typing import Final

from venire.gateway.executor.request import TASK_OVERHEAD_MS
from venire.protocol.manifest import ModelManifest

# Added to every timeout, for the scheduling jitter of three processes.
TIMEOUT_MARGIN_MS: Final = 8.0
# Between two calls of `Executor.handle_timer` while it has work.
BUSY_TIMER_INTERVAL_MS: Final = 3
# A task's shortest time to live: three of TCP's initial retransmission timeouts.
MIN_TTL_MS: Final = 3_000
# How much slower than expected a node, a task or a batch may be, as on a CPU without VNNI. Hence
# it is also the factor by which timeouts back off.
MAX_SLOWDOWN: Final = 4
# A node acknowledges a task that takes longer. The message then adds under 1% to the task's cost.
ACKNOWLEDGEMENT_THRESHOLD_MS: Final = 32
# The fewest samples whose median ignores an outlier.
_SAMPLE_COUNT: Final = 3
# More than the dishonest share of the smallest eligible set, and less than a mass failure leaves.
_MIN_TAIL_SHARE: Final = 0.4
# What fits the 10 packets of RFC 6928 once it is compressed. A connection is idle between tasks,
# so each transfer is in slow start.
_INITIAL_TCP_WINDOW_BYTES: Final = 17_500
# The sequential read rate of a hard disk.
_DISK_BYTES_PER_MS: Final = 100e3


class DurationEstimate:
    """The median of the latest samples, scaled up for work that costs more than theirs did."""

    def __init__(self) -> None:
        self._costs_ms: deque[float] = deque(maxlen=_SAMPLE_COUNT)
        self._durations_ms: deque[float] = deque(maxlen=_SAMPLE_COUNT)
        self.median_ms = 0.0

    def add_sample(self, *, cost_ms: float, duration_ms: float) -> None:
        self._costs_ms.append(cost_ms)
        self._durations_ms.append(duration_ms)
        self.median_ms = median_low(self._durations_ms)

    def estimate_ms(self, cost_ms: float) -> float:
        if not self._costs_ms:
            return MAX_SLOWDOWN * (cost_ms + TIMEOUT_MARGIN_MS)
        ratio = (cost_ms + TASK_OVERHEAD_MS) / (median_low(self._costs_ms) + TASK_OVERHEAD_MS)
        return self.median_ms * max(ratio, 1.0)


@dataclass(frozen=True, slots=True)
class LatencyEstimates:
    """The service times of a span's first claim, and of the median vote."""

    claim: DurationEstimate = field(default_factory=DurationEstimate)
    vote: DurationEstimate = field(default_factory=DurationEstimate)


class MedianTime:
    """The median over all committees of one draw, which share the pool and the uplink."""

    def __init__(self) -> None:
        self.task_count = 0  # Without extensions.
        self._times_ms: list[float] = []
        # Unknown until a quarter of the members have replied, which the dishonest cannot do alone.
        self.median_ms: float | None = None

    def add_sample(self, service_time_ms: float) -> None:
        insort(self._times_ms, service_time_ms)
        median_count = math.ceil(self.task_count / 2)
        count = min(len(self._times_ms), median_count)
        if 2 * count >= median_count:
            # Tasks that share a queue finish at an even rate.
            self.median_ms = self._times_ms[count - 1] * median_count / count


@dataclass(slots=True)
class VoteTail:
    """The slowest vote so far among tasks that were sent together."""

    task_count: int = 0
    vote_count: int = 0
    max_service_ms: float = 0.0

    def add_sample(self, service_time_ms: float) -> None:
        self.vote_count += 1
        self.max_service_ms = max(self.max_service_ms, service_time_ms)

    def estimate_end_ms(self) -> float:
        """Return the service time at which the votes have ceased, so their queues have drained.

        The more votes there are, the shorter the gaps between them.
        """
        if self.vote_count <= _MIN_TAIL_SHARE * self.task_count:
            return math.inf
        return self.max_service_ms * (1 + MAX_SLOWDOWN / math.sqrt(self.vote_count))


@dataclass(frozen=True, slots=True)
class DrawTimes:
    """The service times until each member's first message, and until the vote that it announces."""

    response: MedianTime = field(default_factory=MedianTime)
    finish: MedianTime = field(default_factory=MedianTime)
    tail: VoteTail = field(default_factory=VoteTail)  # Without extensions.


def compute_threshold_ms(task_ms: float, median_vote_ms: float) -> int:
    """Return the time within which a node may reply without an acknowledgement.

    If short tasks take long, their nodes share saturated cores, and further messages only add load.
    """
    is_short = task_ms < ACKNOWLEDGEMENT_THRESHOLD_MS
    return max(ACKNOWLEDGEMENT_THRESHOLD_MS, round(2 * median_vote_ms * is_short))


def compute_margin_ms(task_ms: float, max_task_ms: float) -> float:
    """Return how much longer than the others a member may take for its first message.

    It may be in a step of another task, which takes up to `max_task_ms`.
    """
    vote_ms = max(MAX_SLOWDOWN * (task_ms + TASK_OVERHEAD_MS), max_task_ms)
    return max(min(vote_ms, ACKNOWLEDGEMENT_THRESHOLD_MS), task_ms / MAX_SLOWDOWN)


def count_round_trips(size_bytes: int) -> int:
    """Return the round trips in which TCP delivers `size_bytes` and a short reply returns."""
    return max(math.ceil(math.log2(size_bytes / _INITIAL_TCP_WINDOW_BYTES + 1)), 1)


def estimate_load_ms(manifest: ModelManifest, segment_count: int) -> float:
    """Return the time to read the weights of a task, which has one byte per MAC and token."""
    size_bytes = manifest.profile.segment_macs_per_token if manifest.profile else 0
    return segment_count * size_bytes / _DISK_BYTES_PER_MS


def compute_service_time_ms(
    reply_time_ms: float, *, round_trip_ms: float, round_trip_count: int
) -> float:
    """This is too low for a warm connection, which needs fewer than `round_trip_count`."""
    return max(reply_time_ms - round_trip_count * round_trip_ms, 0.0)


def compute_timeout_ms(
    median_service_ms: float, *, round_trip_ms: float = 0.0, round_trip_count: int = 1
) -> float:
    """Return the reply time at which a node is late.

    Tasks that share a queue finish evenly between 0 and twice the median. Half a round trip
    allows for the network's jitter.
    """
    return 2 * median_service_ms + TIMEOUT_MARGIN_MS + (round_trip_count + 0.5) * round_trip_ms


def compute_fallback_ms(fetch_timeout_ms: float, round_trip_ms: float) -> float:
    """Return the time after which a node that the caches fail has asked the gateway."""
    return fetch_timeout_ms + 2 * round_trip_ms


def compute_ttl_ms(timeout_ms: float) -> int:
    return max(round(MAX_SLOWDOWN * timeout_ms), MIN_TTL_MS)
