"""The queue, estimates and running batches of one model at one priority."""

import math
from collections import deque
from typing import Final

from venire.gateway.executor.batch import Batch, BatchTimes
from venire.gateway.executor.congestion import (
    CongestionWindow,
    compute_cost_limit_ms,
    compute_idle_time_ms,
    compute_window_share,
)
from venire.gateway.executor.fair_queue import FairQueue
from venire.gateway.executor.latency import (
    MAX_SLOWDOWN,
    MIN_TTL_MS,
    SAMPLE_COUNT,
    LatencyEstimates,
    compute_transfer_limit_bytes,
)
from venire.gateway.executor.request import TASK_OVERHEAD_MS, Request
from venire.protocol.limits import SEGMENT_COUNT

# Between the partial batches of a network's only gateway. Every signer checks every batch, and
# the sum of that cost and of the requests' wait is least if it grows as the root of their count.
_BATCH_INTERVAL_MS: Final = 60
# However distant the nodes are, this many requests may share the signers' work for a batch.
_MIN_REQUEST_LIMIT: Final = 8


class Lane:
    """Background lanes hold bulk requests and backlogs, which no other request waits behind."""

    def __init__(
        self, model_id: bytes, window: CongestionWindow, foreground: "Lane | None" = None
    ) -> None:
        """A background lane uses the durations of `foreground` until it has its own."""
        self._window = window
        self._foreground = foreground
        self.model_id = model_id
        self.is_background = foreground is not None
        self.queue = FairQueue()
        self.estimates = LatencyEstimates()
        # Each with its share of the congestion window.
        self.batches: dict[Batch, float] = {}
        # By tenant, in ascending order: until when its foreground traffic restricts this lane.
        self._yield_times_ms: dict[bytes, float] = {}
        self.min_duration_ms = self._transfer_cost_limit_ms = math.inf
        self._last_cost_ms, self._last_start_ms = 0.0, -math.inf
        # Each recent batch's cost and size, and the lane's busy time since the previous one.
        self._work_samples: deque[tuple[float, int, float]] = deque(maxlen=3 * SAMPLE_COUNT)
        self._last_end_ms = -math.inf
        self._work_totals = (0.0, 0.0, 0.0)
        self._deferred_requests: list[Request] = []

    def get_window_size(self, now_ms: float) -> float:
        """The background uses a quarter of the window while the foreground has traffic."""
        size = self._window.get_usable_size()
        if self._is_yielding(now_ms):
            return max(size / MAX_SLOWDOWN, self._window.min_size)
        return size

    def has_room(self, occupancy: float, now_ms: float) -> bool:
        """A lane may always run one batch, and only one if it yields or the window is minimal."""
        is_restricted = self._window.is_minimal() or (
            self._window.is_queueing and self._is_yielding(now_ms)
        )
        return not self.batches or (not is_restricted and occupancy < self.get_window_size(now_ms))

    def get_cost_limit_ms(self, now_ms: float) -> float:
        limit_ms = compute_cost_limit_ms(self.get_window_size(now_ms))
        return min(limit_ms, self._transfer_cost_limit_ms)

    def compute_occupancy(self) -> float:
        return sum(self.batches.values())

    def estimate_duration_ms(self, cost_ms: float) -> float:
        """Return the time from the start of a batch of `cost_ms` to its settlement."""
        if self.min_duration_ms < math.inf:
            return self.estimates.batch_total.estimate_ms(cost_ms, min_ms=self.min_duration_ms)
        if self._foreground is not None:
            return self._foreground.estimate_duration_ms(cost_ms)
        return self.estimates.batch_total.estimate_ms(cost_ms) * SEGMENT_COUNT / 2

    def estimate_finish_ms(self, cost_ms: float, now_ms: float) -> float:
        """Return the time until the next batch, of `cost_ms`, has settled."""
        duration_ms = self.estimate_duration_ms(cost_ms)
        if not self.batches:
            return duration_ms
        age_ms = now_ms - next(reversed(self.batches)).start_time_ms
        return abs(self.estimates.batch_service.median_ms - age_ms) + duration_ms

    def estimate_drain_ms(
        self, cost_ms: float, now_ms: float, *, request_cost_ms: float = math.inf
    ) -> float:
        """Return the time to serve requests of `cost_ms` in all at the lane's recent throughput.

        Costs are upper bounds, so a recent request counts for no more than `request_cost_ms`.
        """
        lane = self if self._work_samples else self._foreground or self
        limit_ms = self.get_cost_limit_ms(now_ms)
        if not lane._work_samples:
            return cost_ms / limit_ms * self.estimate_duration_ms(limit_ms)
        work_ms, request_count, busy_ms = lane._work_totals
        work_ms = min(work_ms, request_count * request_cost_ms)
        work_ms += len(lane._work_samples) * TASK_OVERHEAD_MS
        return cost_ms * (1 + TASK_OVERHEAD_MS / limit_ms) * busy_ms / work_ms

    def estimate_pause_ms(self, now_ms: float) -> float:
        """Return how much longer a background lane idles because of a very small window."""
        idle_ms = compute_idle_time_ms(self._window.size, self.estimates.batch_total.median_ms)
        elapsed_ms = 0.0 if self.batches else now_ms - self._last_end_ms
        return max(self.is_background * min(idle_ms, MIN_TTL_MS) - elapsed_ms, 0.0)

    def is_batch_due(self, now_ms: float, *, gateway_count: int, is_pool_shared: bool) -> bool:
        """Return whether to start a batch if the window allows it.

        A batch costs about 200 signatures whatever its size. As in Nagle's algorithm, a partial
        one therefore waits for half the service time of the previous one, so batches grow by
        themselves when the pool, the log or this gateway slows down.
        """
        if not self.queue:
            return False
        # The estimates follow a slowdown only once its batches end.
        total_ms = self.estimate_duration_ms(self.estimates.batch_total.median_cost_ms)
        ages_ms = [now_ms - batch.start_time_ms for batch in self.batches]
        is_overdue = bool(ages_ms) and ages_ms[len(ages_ms) // 2] > 2 * total_ms
        if (is_overdue and len(ages_ms) > 1) or self.estimate_pause_ms(now_ms):
            return False
        if self.queue.cost_ms >= self.get_cost_limit_ms(now_ms):
            return True
        # A few callers may all be waiting for their answers, so a light load is paced less.
        is_loaded = is_pool_shared or bool(self.batches)
        load_share = 1.0 if is_loaded else min(self._last_cost_ms / TASK_OVERHEAD_MS * 3, 1.0)
        interval_ms = load_share * _BATCH_INTERVAL_MS * math.sqrt(gateway_count)
        if now_ms - self._last_start_ms < interval_ms or (
            self.is_background and now_ms - self.queue.get_first_arrival_ms() < _BATCH_INTERVAL_MS
        ):
            return False
        service_ms = self.estimates.batch_service.estimate_ms(0)
        if is_overdue:
            return ages_ms[-1] >= MAX_SLOWDOWN * service_ms
        return not ages_ms or ages_ms[-1] >= service_ms / (1 if self._window.is_congested() else 2)

    def set_yield_time(self, tenant_id: bytes, end_time_ms: float | None) -> None:
        """Yield to a tenant's foreground traffic until `end_time_ms`, or no longer if None."""
        self._yield_times_ms.pop(tenant_id, None)
        if end_time_ms is not None:
            self._yield_times_ms[tenant_id] = end_time_ms

    def add_batch(self, batch: Batch, share: float) -> None:
        self.batches[batch] = share
        self._last_cost_ms, self._last_start_ms = batch.cost_ms, batch.start_time_ms

    def take_requests(self, *, log_time_ms: float, now_ms: float) -> tuple[list[Request], float]:
        """Remove the requests of the next batch, and return them with its share of `window`.

        Requests that are unlikely to finish in time are deferred while the lane has other work,
        so the result may be empty. Otherwise a backlog fills every batch with expiring requests.
        """
        limit_ms = self.get_cost_limit_ms(now_ms)
        requests: list[Request] = []
        cost_ms, max_duration_ms = 0.0, math.inf
        for request in self.queue.iterate_requests():
            if requests and cost_ms + request.cost_ms > limit_ms:
                cost_ms = max(cost_ms, limit_ms)
                break
            duration_ms = self.estimate_duration_ms(cost_ms + request.cost_ms)
            if duration_ms > max_duration_ms and cost_ms > 2 * TASK_OVERHEAD_MS:
                break
            if (remaining_ms := request.deadline_ms - log_time_ms) < duration_ms / 2:
                self._deferred_requests.append(request)
                continue
            requests.append(request)
            cost_ms += request.cost_ms
            max_duration_ms = min(max_duration_ms, remaining_ms)
        if not requests and not self.batches:
            requests = self._take_deferred_requests(log_time_ms)
            cost_ms = sum([request.cost_ms for request in requests])
        return requests, compute_window_share(cost_ms)

    def remove_batch(self, batch: Batch) -> None:
        """Queue anew those of its requests, and of the deferred ones, that have no outcome."""
        batch.close()
        del self.batches[batch]
        for request in (*batch.requests, *self._deferred_requests):
            if request.is_active:
                self.queue.push(request)
        self._deferred_requests.clear()

    def record_times(
        self, batch: Batch, times: BatchTimes, *, round_trip_ms: float, now_ms: float
    ) -> None:
        busy_ms = min(now_ms - self._last_end_ms, times.total_ms)
        self._work_samples.append((batch.cost_ms, len(batch.requests), busy_ms))
        self._last_end_ms = now_ms
        cost_ms, request_count, busy_ms = map(math.fsum, zip(*self._work_samples, strict=True))
        self._work_totals = (cost_ms, request_count, busy_ms)
        estimates = self.estimates
        self.min_duration_ms = min(self.min_duration_ms, times.total_ms)
        for estimate, duration_ms in (
            (estimates.claim, times.claim_ms),
            (estimates.vote, times.vote_ms),
            (estimates.batch_service, times.service_ms),
            (estimates.batch_total, times.total_ms),
        ):
            estimate.add_sample(cost_ms=batch.cost_ms, duration_ms=duration_ms)
        # A larger batch is not worth more round trips than the service time that it shares. Only a
        # part of that time counts, because larger batches relieve neither an uplink nor a cache.
        limit_bytes = compute_transfer_limit_bytes(
            duration_ms=min(estimates.batch_service.median_ms, MAX_SLOWDOWN * _BATCH_INTERVAL_MS),
            # Both the claim and the checkers' tasks take each further round trip.
            round_trip_ms=2 * round_trip_ms,
        )
        size_ratio = max(limit_bytes / batch.size_bytes, _MIN_REQUEST_LIMIT / len(batch.requests))
        self._transfer_cost_limit_ms = batch.cost_ms * size_ratio

    def _is_yielding(self, now_ms: float) -> bool:
        return now_ms < next(reversed(self._yield_times_ms.values()), -math.inf)

    def _take_deferred_requests(self, log_time_ms: float) -> list[Request]:
        """Try the latest few, in case the estimate is stale. Drop those about to expire."""
        min_deadline_ms = log_time_ms + min(self.min_duration_ms, _BATCH_INTERVAL_MS)
        deferred = [item for item in self._deferred_requests if item.deadline_ms > min_deadline_ms]
        requests, cost_ms = [], 0.0
        while deferred and (not cost_ms or cost_ms + deferred[-1].cost_ms <= TASK_OVERHEAD_MS):
            requests.append(deferred.pop())
            cost_ms += requests[-1].cost_ms
        self._deferred_requests = deferred
        return requests
