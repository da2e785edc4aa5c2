"""Congestion control: how much work a gateway may have in flight.

Work beyond what saturates the nodes, the links or the log adds no throughput: it spreads the reply
times, so that honest nodes look absent, and each skipped node enlarges a quorum.
"""

import math
from typing import Final

from venire.gateway.executor.latency import MAX_SLOWDOWN, MIN_TTL_MS
from venire.gateway.executor.request import FULL_BATCH_COST_MS

# How long a batch may queue in all its stages: half of the 1 s that defines a sustained rate.
TARGET_DELAY_MS: Final = 500.0
# Of this many batches, one each executes, is checked and waits for the log.
PIPELINE_DEPTH: Final = 3
# One batch for all gateways. In a smaller one, the overhead would be over half of the cost.
_MIN_NETWORK_SIZE_MS: Final = FULL_BATCH_COST_MS / 8


class Window:
    """Bounds the cost of the running requests."""

    def __init__(self, gateway_count: int) -> None:
        self.set_gateway_count(gateway_count)
        self.size_ms = self.initial_size_ms
        self.running_cost_ms = 0.0
        self._opening_time_ms = 0.0

    def set_gateway_count(self, gateway_count: int) -> None:
        self._min_size_ms = _MIN_NETWORK_SIZE_MS / gateway_count
        self.initial_size_ms = PIPELINE_DEPTH * self._min_size_ms

    def is_minimal(self) -> bool:
        return self.size_ms <= 1.5 * self._min_size_ms

    def is_open(self, load: float, now_ms: float, *, is_empty: bool) -> bool:
        """The size adapts only as batches end, so twice the target delay closes it at once."""
        if is_empty:
            return now_ms >= self._opening_time_ms
        return self.running_cost_ms < self.size_ms and load < 2

    def postpone_opening(self, *, cost_ms: float, duration_ms: float, now_ms: float) -> None:
        """A size below that of the batch that has just ended makes the batches rarer."""
        self._opening_time_ms = now_ms + min(duration_ms * (cost_ms / self.size_ms - 1), MIN_TTL_MS)

    def finish_batch(self, cost_ms: float, load: float, *, max_growth: float) -> None:
        """`load` is the queueing delay as a share of its target.

        Over one window of batches, the size is divided by the root of `load`. The delay lags by
        over a window, so a higher gain oscillates, except far below the target. As in FAST TCP, an
        increase that favors small windows makes those of all gateways converge.
        """
        share = cost_ms / max(self.running_cost_ms, cost_ms)
        size_ms = self.size_ms if load <= 1 else min(self.size_ms, self.running_cost_ms)
        divisor = min(math.sqrt(load), 1.5 * load, MAX_SLOWDOWN)
        size_ms /= max(divisor, 1 / MAX_SLOWDOWN**2) ** share
        size_ms += share * math.sqrt(size_ms * self._min_size_ms) / MAX_SLOWDOWN
        # A size that is not used is not tested either.
        max_size_ms = min(
            max_growth * self.running_cost_ms, self.size_ms + (max_growth - 1) * cost_ms
        )
        max_size_ms = max(max_size_ms, self.initial_size_ms)
        self.size_ms = min(max(size_ms, self._min_size_ms), max_size_ms)
        self.running_cost_ms -= cost_ms
