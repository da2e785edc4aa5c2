"""Congestion control: how much work a gateway may have in flight. See journal/window.md.

Work beyond what saturates the nodes, the links or the log adds no throughput: it spreads the reply
times, so that honest nodes look absent, and each skipped node enlarges a quorum.
"""

import math
from typing import Final

from venire.gateway.executor.request import FULL_BATCH_COST_MS, TASK_OVERHEAD_MS
from venire.protocol.limits import SEGMENT_COUNT

# How long a batch may queue in all its stages: half of the 1 s that defines a sustained rate.
TARGET_DELAY_MS: Final = 500.0
# The same while requests without a backlog arrive beside one. Their p99 is then about 500 ms.
SHARED_TARGET_DELAY_MS: Final = TARGET_DELAY_MS / 8
# Of this many batches, one each executes, is checked and waits for the log.
PIPELINE_DEPTH: Final = 3
# A shorter batch counts as this long, so that a window grows at most about tenfold.
_MIN_DURATION_MS: Final = TARGET_DELAY_MS / 10
# Of one batch's estimate. A window of many batches would otherwise react only after seconds.
_MIN_WEIGHT: Final = 1 / 8


class Window:
    """Bounds the cost of the running batches. Each counts with the overhead of one task."""

    def __init__(self, gateway_count: int) -> None:
        self.gateway_count = gateway_count
        self.initial_size_ms = TASK_OVERHEAD_MS * (1 + 2 * PIPELINE_DEPTH / gateway_count)
        self.size_ms = self.initial_size_ms
        self.running_cost_ms = 0.0
        self._target_duration_ms = TARGET_DELAY_MS  # Of the latest batch.
        self._max_size_ms = math.inf  # What the latest separate batch allows.
        self._finish_time_ms = self._latest_cost_ms = 0.0
        self._is_pool_shared = False  # When the latest batch ended.

    def is_minimal(self) -> bool:
        return self.size_ms <= 1.5 * TASK_OVERHEAD_MS

    def estimate_capacity_ms(self, duration_ms: float) -> float:
        """Return the cost that this window finishes in `duration_ms`."""
        return self.size_ms * duration_ms / self._target_duration_ms

    def has_separate_batches(self) -> bool:
        """Return whether a backlog in a shared pool is worth batches of its own.

        Small batches leave the size untested, so the latest one must have been large too.
        """
        return min(self.size_ms, 2 * self._latest_cost_ms) >= 2 * FULL_BATCH_COST_MS

    def limit_size(self, *, excess_ms: float, duration_ms: float) -> None:
        """Bound the size by a separate batch that ends. About three do so per round trip."""
        ratio = min(max(1 - excess_ms / max(duration_ms, _MIN_DURATION_MS), 1 / 4), 2)
        self._max_size_ms = self.size_ms * ratio ** (1 / PIPELINE_DEPTH)
        self.size_ms = min(self.size_ms, self._max_size_ms)

    def add_sample(
        self,
        cost_ms: float,
        *,
        start_size_ms: float,
        peak_cost_ms: float,
        mean_cost_ms: float,
        duration_ms: float,
        excess_ms: float,
        has_backlog: bool,
        is_pool_shared: bool,
        now_ms: float,
    ) -> None:
        """Adjust the size to a batch that ends.

        `start_size_ms` is the size when it started, and `peak_cost_ms` the most that was in flight
        while it ran. `excess_ms` is its queueing delay less its target, and can be negative. One
        below `mean_cost_ms`, that of the running batches, weighs less: it may have overtaken them.

        By Little's law, scaling the work in flight scales a batch's duration by at most as much.
        The size is a moving average of that estimate, and at most halves in one round trip. Once
        the pool is shared, the target is far lower, so the first estimate lowers the size at once.
        """
        # A size that is not used is not tested, and the other gateways may be as idle as this one.
        busy_share = min(duration_ms / max(now_ms - self._finish_time_ms, 1), 1)
        factor = 2 if has_backlog else max(busy_share, 1 / self.gateway_count)
        max_tested_ms = start_size_ms if excess_ms > 0 else max(start_size_ms, cost_ms)
        tested_ms = min(factor * peak_cost_ms, max_tested_ms)
        self._finish_time_ms, self._target_duration_ms = now_ms, max(duration_ms - excess_ms, 1)
        # The workers' arithmetic is most of a heavy batch's duration, and occupies only 12 nodes.
        scaled_ms = max(duration_ms - SEGMENT_COUNT * cost_ms, _MIN_DURATION_MS)
        estimate_ms = tested_ms * max(1 - excess_ms / scaled_ms, 0)
        # As in FAST TCP, an increase that favors small windows makes all gateways' converge.
        estimate_ms += math.sqrt(estimate_ms * TASK_OVERHEAD_MS) / 8
        weight = max(cost_ms / peak_cost_ms, _MIN_WEIGHT * min(cost_ms / mean_cost_ms, 1))
        if not is_pool_shared:
            estimate_ms = max(estimate_ms, start_size_ms / 2)
        else:
            # An overshoot delays the other requests, and a low target makes the estimates noisy.
            estimate_ms = min(max(estimate_ms, start_size_ms / 4), 2 * start_size_ms)
            weight = 0.4 * weight if self._is_pool_shared or estimate_ms > self.size_ms else 1
        self._is_pool_shared, self._latest_cost_ms = is_pool_shared, cost_ms
        if not (is_pool_shared and self.has_separate_batches()):
            self._max_size_ms = math.inf
        size_ms = self.size_ms + weight * (estimate_ms - self.size_ms)
        self.size_ms = max(min(size_ms, self._max_size_ms), TASK_OVERHEAD_MS)
