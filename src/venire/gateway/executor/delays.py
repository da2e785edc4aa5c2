"""Measures how long batches queue, which is the signal for congestion control.

Saturated nodes and a saturated uplink delay the claims and the quorums. A saturated log, verifier
or event loop delays the draw and the settlement.
"""

import math
from collections import defaultdict
from dataclasses import dataclass, field
from typing import Final, Literal, TypeAlias

from venire.gateway.executor.latency import BUSY_TIMER_INTERVAL_MS, MAX_SLOWDOWN
from venire.gateway.executor.request import FULL_BATCH_COST_MS
from venire.gateway.executor.window import SHARED_TARGET_DELAY_MS, TARGET_DELAY_MS

Stage: TypeAlias = Literal["claim", "draw", "check", "settle"]

_LOG_STAGES: Final = ("draw", "settle")
# The task durations that each stage of the pool takes without queueing. A check waits for its
# slowest member, which a balanced set keeps within twice the median.
_POOL_TASK_COUNTS: Final = {"claim": 1, "check": 2}
# The further ones by which the target grows. Tasks arrive at random, so on a busy pool the slowest
# of a batch's members has several ahead of it.
_QUEUED_TASK_COUNT: Final = 6
# A task's data passes a relay, a link and a decoder in each of a batch's hops, and many times in
# its check. On 36 machines, a full batch took 250 ms longer than a small one without any queue.
_TRANSFER_TASK_COUNT: Final = 24
# A batch waits for this many iterations of its gateway's loop. A smaller window would shorten them
# only by making that loop less efficient, and not at all if its machine is busy with other work.
_LOOP_ITERATION_COUNT: Final = 12
# For the queued tasks, and for those iterations. With more, tasks would outlast their time to live.
_MAX_ALLOWANCE_MS: Final = 2 * TARGET_DELAY_MS
# An overload of other gateways keeps the window small too, so a base time rises only slowly.
_BASE_TIME_WEIGHT: Final = 1 / 16


class BaseTimes:
    """The duration of each stage without queueing and arithmetic: the lowest seen.

    That of a stage which waits for the log also rises with the round trip to the log.
    """

    def __init__(self) -> None:
        # By stage and model ID: the lowest and the latest duration.
        self._times_ms: dict[tuple[Stage, bytes], tuple[float, float]] = {}
        # The present round trip without queueing. It is infinite until it is measured.
        self.log_round_trip_ms = math.inf
        # By each stage that waits for the log: its lowest duration, and the lowest round trip.
        self._log_minima_ms: dict[tuple[Stage, bytes], tuple[float, float]] = {}

    def get_base_ms(self, stage: Stage, model_id: bytes) -> float:
        return self._times_ms.get((stage, model_id), (math.inf,))[0]

    def measure_delay_ms(self, stage: Stage, model_id: bytes, duration_ms: float) -> float:
        """Record a sample, and return its queueing delay."""
        base_ms = min(self.get_base_ms(stage, model_id), duration_ms)
        self._times_ms[stage, model_id] = base_ms, duration_ms
        if stage in _LOG_STAGES and math.isfinite(self.log_round_trip_ms):
            base_ms = max(base_ms, self._estimate_log_base_ms((stage, model_id), duration_ms))
        return max(duration_ms - base_ms, 0.0)

    def _estimate_log_base_ms(self, key: tuple[Stage, bytes], duration_ms: float) -> float:
        """Record a sample, and return the lowest duration plus the rise of the round trip."""
        sample = duration_ms, self.log_round_trip_ms
        min_duration_ms, min_round_trip_ms = map(min, self._log_minima_ms.get(key, sample), sample)
        self._log_minima_ms[key] = min_duration_ms, min_round_trip_ms
        return min_duration_ms + self.log_round_trip_ms - min_round_trip_ms

    def raise_times(self) -> None:
        """The delay persists at the smallest window, so the pool or the log may now be slower."""
        for key, (base_ms, latest_ms) in self._times_ms.items():
            rise_ms = min(latest_ms - base_ms, TARGET_DELAY_MS) * _BASE_TIME_WEIGHT
            # The pool's delay is far more often other gateways' load than a lasting change.
            rise_ms /= MAX_SLOWDOWN if key[0] in _POOL_TASK_COUNTS else 1
            self._times_ms[key] = base_ms + rise_ms, latest_ms


@dataclass(slots=True, eq=False)
class BatchDelays:
    model_id: bytes
    task_ms: float
    delays_ms: dict[Stage, float] = field(default_factory=lambda: defaultdict(float))


class Delays:
    """The *load* is the queueing delay as a share of its target."""

    def __init__(self) -> None:
        self.base_times = BaseTimes()
        self.round_trip_ms = 0.0  # The pool's.
        self.load = 0.0  # The mean of the latest batches.
        self.draw_delay_ms = 0.0  # The latest.
        self._loop_lag_ms = 0.0

    def record_timer(self, interval_ms: float) -> None:
        """`interval_ms` is the time since the previous timer of a gateway that runs batches."""
        lag_ms = min(interval_ms, TARGET_DELAY_MS) - BUSY_TIMER_INTERVAL_MS
        self._loop_lag_ms += min(interval_ms / TARGET_DELAY_MS, 1) * (lag_ms - self._loop_lag_ms)

    def record_stage(self, batch: BatchDelays, stage: Stage, duration_ms: float) -> None:
        """A claim's duration already lacks the round trips to its worker."""
        known_ms = _POOL_TASK_COUNTS.get(stage, 0) * batch.task_ms
        duration_ms = max(duration_ms - known_ms - self.round_trip_ms * (stage == "check"), 0.0)
        delay_ms = self.base_times.measure_delay_ms(stage, batch.model_id, duration_ms)
        batch.delays_ms[stage] += delay_ms
        if stage == "draw":
            self.draw_delay_ms = delay_ms

    def record_batch(
        self, batch: BatchDelays, *, max_task_ms: float, is_pool_shared: bool, is_minimal: bool
    ) -> float:
        """Return the delay of a batch that ends, less its target.

        `max_task_ms` is that of the running batches, and `is_minimal` describes the window.
        """
        delay_ms = self._sum_delays_ms(batch, max_task_ms)
        # The base times are those of small batches, and a large one takes longer to transfer.
        target_ms = TARGET_DELAY_MS + _TRANSFER_TASK_COUNT * min(max_task_ms, FULL_BATCH_COST_MS)
        load = min(max(delay_ms / target_ms, 0.0), MAX_SLOWDOWN)
        # A batch without a check, such as a duplicate, gives only a lower bound.
        if "check" in batch.delays_ms or load > self.load:
            self.load = (self.load + load) / 2
        if is_minimal and delay_ms > target_ms:
            self.base_times.raise_times()
        if is_pool_shared:
            return self.measure_shared_excess_ms(batch, max_task_ms=max_task_ms)
        return delay_ms - self._measure_operator_delay_ms(batch, delay_ms) - target_ms

    def measure_shared_excess_ms(self, batch: BatchDelays, *, max_task_ms: float) -> float:
        """Return the delay of a batch in a shared pool, less its target."""
        delay_ms = self._sum_delays_ms(batch, max_task_ms)
        # The other requests wait for the operator too, so a third of its delay counts.
        operator_ms = self._measure_operator_delay_ms(batch, delay_ms)
        return delay_ms - 2 / 3 * operator_ms - SHARED_TARGET_DELAY_MS

    def _sum_delays_ms(self, batch: BatchDelays, max_task_ms: float) -> float:
        allowance_ms = min(_QUEUED_TASK_COUNT * max_task_ms, _MAX_ALLOWANCE_MS)
        # An extension takes another round trip, and so does a lost packet.
        return sum(batch.delays_ms.values()) - allowance_ms - 2 * self.round_trip_ms

    def _measure_operator_delay_ms(self, batch: BatchDelays, delay_ms: float) -> float:
        """The operator's cost is per batch, so the pacing relieves it, and the window hardly."""
        lag_ms = _LOOP_ITERATION_COUNT * self._loop_lag_ms
        log_delay_ms = sum([batch.delays_ms.get(stage, 0.0) for stage in _LOG_STAGES])
        return min(log_delay_ms + lag_ms, max(delay_ms, 0.0), _MAX_ALLOWANCE_MS)
