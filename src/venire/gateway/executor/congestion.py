"""Congestion control: how much work a gateway may have in flight.

Saturated CPUs and a saturated uplink both show as a rise in the median vote's service time. Work
beyond that point adds no throughput. It spreads the reply times, so that honest nodes look
absent, and each skipped node enlarges a quorum.
"""

import math
from typing import Final, NamedTuple

from venire.gateway.executor.latency import MAX_SLOWDOWN, compute_timeout_ms
from venire.gateway.executor.request import FULL_BATCH_COST_MS, TASK_OVERHEAD_MS

# In full batches. The gateways share the lower bound, which keeps batches efficient. The upper one
# bounds the activations in memory.
_MIN_BATCH_SHARE: Final = 1 / 4
_MIN_NETWORK_WINDOW_SIZE: Final = 3 * _MIN_BATCH_SHARE
_MAX_WINDOW_SIZE: Final = 64
# One batch keeps the nodes busy while another waits for its workers, a timeout or the log.
_NORMAL_WINDOW_SIZE: Final = 2.0
# Smaller batches cost more per request, so only this much queueing justifies them.
_MAX_QUEUEING_MS: Final = 250
_AVERAGING_WEIGHT: Final = 1 / 64


def compute_window_share(batch_cost_ms: float) -> float:
    return min((batch_cost_ms + TASK_OVERHEAD_MS) / FULL_BATCH_COST_MS, 1.0)


def compute_cost_limit_ms(window_size: float) -> float:
    return FULL_BATCH_COST_MS * min(max(window_size, _MIN_BATCH_SHARE), 1.0)


def compute_idle_time_ms(window_size: float, batch_duration_ms: float) -> float:
    """A window below the smallest efficient batch makes batches rarer, not smaller."""
    return batch_duration_ms * max(_MIN_BATCH_SHARE / window_size - 1, 0.0)


class CongestionSample(NamedTuple):
    model_id: bytes
    start_time_ms: float
    # The cost and the median service time of a checker's task.
    cost_ms: float
    vote_ms: float
    share: float  # The part of the window that the batch occupied.
    deadline_share: float  # The batch's duration, relative to its requests' deadlines.
    occupancy: float  # The part that all running batches occupied.
    is_limited: bool  # Whether a further batch is waiting for the window.


class CongestionWindow:
    def __init__(self, gateway_count: int) -> None:
        self.set_gateway_count(gateway_count)
        # Slow start: at most twice what has recently been in flight without overload.
        self._validated_size = self._initial_size
        self.size = self._size_before_decrease = _NORMAL_WINDOW_SIZE
        # By model ID: the service time per cost without queueing.
        self._base_ratios: dict[bytes, float] = {}
        self._min_vote_ms = math.inf
        self.is_queueing = False
        self._decrease_time_ms = -math.inf

    def set_gateway_count(self, gateway_count: int) -> None:
        self.min_size = _MIN_NETWORK_WINDOW_SIZE / max(gateway_count, 3)
        self._initial_size = max(
            _NORMAL_WINDOW_SIZE * (self.min_size / _MIN_BATCH_SHARE) ** 2, _MIN_BATCH_SHARE
        )

    def is_minimal(self) -> bool:
        return self.get_usable_size() <= _MIN_BATCH_SHARE

    def is_in_slow_start(self) -> bool:
        return self._validated_size < _NORMAL_WINDOW_SIZE

    def get_usable_size(self) -> float:
        return min(self.size, self._validated_size) if self.is_in_slow_start() else self.size

    def is_congested(self) -> bool:
        return self.size < _NORMAL_WINDOW_SIZE

    def get_batch_cost_limit_ms(self) -> float:
        return compute_cost_limit_ms(self.get_usable_size())

    def decrease_size(self, divisor: float, *, start_time_ms: float, now_ms: float) -> None:
        """A batch that started before the last decrease reports the same congestion."""
        if start_time_ms >= self._decrease_time_ms:
            self._decrease_time_ms, self._size_before_decrease = now_ms, self.size
        self.size = max(min(self.size, self._size_before_decrease / divisor), self.min_size)

    def record_batch(self, sample: CongestionSample, now_ms: float) -> None:
        vote_ms, share = sample.vote_ms, sample.share
        task_cost_ms = sample.cost_ms + TASK_OVERHEAD_MS
        ratio = vote_ms / task_cost_ms
        base_ratio = min(self._base_ratios.get(sample.model_id, ratio), ratio)
        self._min_vote_ms = min(self._min_vote_ms, vote_ms)
        load = vote_ms / (_MAX_QUEUEING_MS + MAX_SLOWDOWN * sample.cost_ms)
        base_ms = max(base_ratio * task_cost_ms, self._min_vote_ms)
        self.is_queueing = vote_ms > compute_timeout_ms(base_ms)
        if self.is_queueing:
            load = max(load, 3 * sample.deadline_share)
        decayed_size = max(self._validated_size * (1 - _AVERAGING_WEIGHT), self._initial_size)
        self._validated_size = max(decayed_size, 2 * sample.occupancy * (load <= 1))
        if load > 1:
            self.decrease_size(max(load, 1.25), start_time_ms=sample.start_time_ms, now_ms=now_ms)
        elif self.is_congested():
            self.size = min(self.size + share * (1 - load), _NORMAL_WINDOW_SIZE)
        elif not self.is_queueing:
            self.size = min(self.size + sample.is_limited * share / 2, _MAX_WINDOW_SIZE)
        elif self.size > _NORMAL_WINDOW_SIZE:
            self.size = max(self.size - share / 2, _NORMAL_WINDOW_SIZE)
        else:
            # The normal size is this slow, so the pool itself may have become slower.
            base_ratio += (ratio - base_ratio) * _AVERAGING_WEIGHT
        self._base_ratios[sample.model_id] = base_ratio
