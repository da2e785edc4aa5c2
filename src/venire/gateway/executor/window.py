"""Congestion control: how much work a gateway may have in flight.

Saturated nodes and a saturated uplink delay the first claim and the median vote. A saturated log,
verifier or event loop delays the draw and the settlement. Work beyond that point adds no
throughput: it spreads the reply times, so that honest nodes look absent, and each skipped node
enlarges a quorum. Timeouts of a minority move none of these signals.
"""

import math
from typing import Final, Literal, TypeAlias

from venire.gateway.executor.latency import MAX_SLOWDOWN
from venire.gateway.executor.request import FULL_BATCH_COST_MS

# How long a batch may queue in all its stages: half of the 1 s that defines a sustained rate.
TARGET_DELAY_MS: Final = 500.0
# Of this many batches, one each executes, is checked and waits for the log.
PIPELINE_DEPTH: Final = 3
# One batch for all gateways. In a smaller one, the overhead would be over a fifth of the cost.
_MIN_NETWORK_SIZE_MS: Final = FULL_BATCH_COST_MS / 4
# An overload of other gateways keeps the window small too, so a base time rises only slowly.
_BASE_TIME_WEIGHT: Final = 1 / 16

Stage: TypeAlias = Literal["claim", "draw", "vote", "settle"]


class BaseTimes:
    """The duration of each stage without queueing: the lowest seen.

    That of a stage which waits for the log also rises with the round trip to the log.
    """

    def __init__(self) -> None:
        # By stage and model ID: the lowest and the latest duration, for a claim per unit of cost.
        self._ratios: dict[tuple[Stage, bytes], tuple[float, float]] = {}
        # The present round trip without queueing. It is infinite until it is measured.
        self.log_round_trip_ms = math.inf
        # By each stage that waits for the log: its lowest duration, and the lowest round trip.
        self._log_minima_ms: dict[tuple[Stage, bytes], tuple[float, float]] = {}

    def measure_delay_ms(
        self, stage: Stage, model_id: bytes, *, duration_ms: float, cost_ms: float
    ) -> float:
        """Record a sample, and return its queueing delay. `cost_ms` is that of one task.

        Only a claim shows how long a lone task takes. Checks also queue behind each other.
        """
        if stage == "vote":
            claim_ratio = max(self._ratios["claim", model_id][0], MAX_SLOWDOWN)
            duration_ms = max(duration_ms - claim_ratio * cost_ms, 0.0)
        scale = cost_ms if stage == "claim" else 1.0
        ratio = duration_ms / scale
        min_ratio = min(self._ratios.get((stage, model_id), (math.inf,))[0], ratio)
        self._ratios[stage, model_id] = min_ratio, ratio
        if stage in ("draw", "settle") and math.isfinite(self.log_round_trip_ms):
            min_ratio = max(min_ratio, self._estimate_log_base_ms((stage, model_id), duration_ms))
        return scale * max(ratio - max(min_ratio, MAX_SLOWDOWN), 0.0)

    def _estimate_log_base_ms(self, key: tuple[Stage, bytes], duration_ms: float) -> float:
        """Record a sample, and return the lowest duration plus the rise of the round trip."""
        sample = duration_ms, self.log_round_trip_ms
        min_duration_ms, min_round_trip_ms = map(min, self._log_minima_ms.get(key, sample), sample)
        self._log_minima_ms[key] = min_duration_ms, min_round_trip_ms
        return min_duration_ms + self.log_round_trip_ms - min_round_trip_ms

    def raise_times(self) -> None:
        """The delay persists at the smallest window, so the pool or the log may now be slower."""
        for key, (min_ratio, ratio) in self._ratios.items():
            self._ratios[key] = min_ratio + (ratio - min_ratio) * _BASE_TIME_WEIGHT, ratio


class Window:
    """Bounds the cost of the running batches. Each counts with one task's overhead."""

    def __init__(self, gateway_count: int) -> None:
        self.set_gateway_count(gateway_count)
        self.size_ms = self._initial_size_ms
        self.running_cost_ms = 0.0

    def set_gateway_count(self, gateway_count: int) -> None:
        self._initial_size_ms = PIPELINE_DEPTH * FULL_BATCH_COST_MS / gateway_count
        self._min_size_ms = _MIN_NETWORK_SIZE_MS / gateway_count

    def restart(self) -> None:
        """Begin with the smallest efficient batches, as a class must that competes with others."""
        self.size_ms = PIPELINE_DEPTH * self._min_size_ms

    def is_minimal(self) -> bool:
        return self.size_ms <= 2 * self._min_size_ms

    def adjust_size(self, batch_cost_ms: float, load: float) -> None:
        """Take a running batch that ends, and the queueing delay as a share of its target.

        Over one window of batches, the size is divided by the root of `load`, and at most doubles.
        The delay lags by over a window, so a higher gain oscillates. As in FAST TCP, a constant
        increase makes the windows of all gateways converge.
        """
        share = batch_cost_ms / self.running_cost_ms
        size_ms = self.size_ms if load <= 1 else min(self.size_ms, self.running_cost_ms)
        size_ms /= min(max(load, 1 / MAX_SLOWDOWN), MAX_SLOWDOWN**2) ** (share / 2)
        size_ms += share * self._min_size_ms / MAX_SLOWDOWN
        # A size that is not used is not tested either.
        max_size_ms = max(self._initial_size_ms, 2 * self.running_cost_ms)
        self.size_ms = min(max(size_ms, self._min_size_ms), max_size_ms)
