"""Congestion control: how much work a gateway may have in flight.

Saturated CPUs and a saturated uplink both show as a rise in the median vote's service time. Work
beyond that point adds no throughput. It spreads the reply times, so that honest nodes look
absent, and each skipped node enlarges a quorum.
"""

import math
from typing import Final

from venire.gateway.executor.latency import MAX_SLOWDOWN, compute_timeout_ms
from venire.gateway.executor.request import FULL_BATCH_COST_MS, TASK_OVERHEAD_MS

# In full batches. The lower bound keeps the overhead below a fifth of a task's cost, and the
# upper one bounds the activations in memory.
_MIN_SIZE: Final = 1 / 4
_MAX_SIZE: Final = 64
# One batch keeps the nodes busy while another waits for its workers, a timeout or the log.
_NORMAL_SIZE: Final = 2.0
# Smaller batches cost more per request, so only this much queueing justifies them.
_MAX_QUEUEING_MS: Final = 500


def compute_window_share(batch_cost_ms: float) -> float:
    return min((batch_cost_ms + TASK_OVERHEAD_MS) / FULL_BATCH_COST_MS, 1.0)


class CongestionWindow:
    def __init__(self) -> None:
        self.size = _NORMAL_SIZE
        # By model ID: the service time per cost without queueing.
        self._base_ratios: dict[bytes, float] = {}
        self._min_vote_ms = math.inf

    def is_congested(self) -> bool:
        return self.size < _NORMAL_SIZE

    def get_batch_cost_limit_ms(self) -> float:
        return FULL_BATCH_COST_MS * min(self.size, 1.0)

    def record_batch(
        self, model_id: bytes, *, cost_ms: float, vote_ms: float, share: float, is_limited: bool
    ) -> None:
        """Adjust the size after a batch that occupied `share` of it.

        `cost_ms` and `vote_ms` are the cost and the median service time of a checker's task.
        `is_limited` tells whether requests are waiting for the window.
        """
        ratio = vote_ms / (cost_ms + TASK_OVERHEAD_MS)
        base_ratio = min(self._base_ratios.get(model_id, ratio), ratio)
        self._min_vote_ms = min(self._min_vote_ms, vote_ms)
        base_ms = max(base_ratio * (cost_ms + TASK_OVERHEAD_MS), self._min_vote_ms)
        if vote_ms > (limit_ms := _MAX_QUEUEING_MS + MAX_SLOWDOWN * cost_ms):
            self.size = max(self.size * (1 + limit_ms / vote_ms) / 2, _MIN_SIZE)
        elif self.size < _NORMAL_SIZE:
            self.size = min(self.size + share / 4, _NORMAL_SIZE)
        elif vote_ms <= compute_timeout_ms(base_ms):
            self.size = min(self.size + is_limited * share / 2, _MAX_SIZE)
        elif self.size > _NORMAL_SIZE:
            self.size = max(self.size - share / 2, _NORMAL_SIZE)
        else:
            # The normal size is this slow, so the pool itself may have become slower.
            base_ratio += (ratio - base_ratio) / _MAX_SIZE
        self._base_ratios[model_id] = base_ratio
