"""Queues requests and decides when a batch starts. It sheds on facts, and predicts nothing."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from random import Random
from typing import Final

from venire.gateway.executor.fair_queue import FairQueue, FlowKey, get_flow_key
from venire.gateway.executor.latency import (
    MAX_SLOWDOWN,
    MIN_TTL_MS,
    DurationEstimate,
    LatencyEstimates,
)
from venire.gateway.executor.request import (
    FULL_BATCH_COST_MS,
    TASK_OVERHEAD_MS,
    Request,
    estimate_cost_ms,
)
from venire.gateway.executor.window import (
    PIPELINE_DEPTH,
    TARGET_DELAY_MS,
    BaseTimes,
    Window,
)
from venire.protocol.manifest import ModelManifest

# Between the partial batches of a network's only gateway. Every signer checks every batch, and
# the sum of that cost and of the requests' wait is least if it grows as the root of their count.
_BATCH_INTERVAL_MS: Final = 60
# The cost per millisecond that a tenant may send to the foregrounds of all gateways. That is twice
# the user's peak of 30,000 clauses a minute. More would dominate the other tenants' latency.
_MAX_FOREGROUND_RATE: Final = 0.044
# A batch's cost besides its requests: its tasks' overhead, and as much again at the operator.
# No limit makes a batch's requests cost less than this.
_BATCH_OVERHEAD_MS: Final = 2 * TASK_OVERHEAD_MS
# A tenant's bulk requests may hold as many bytes as remain free, and so may its interactive ones.
# Either kind alone thus takes half.
_MAX_SIZE_BYTES: Final = 128 * 1024 * 1024
# The memory of a request besides its text, here and in each replica's ledger.
_REQUEST_SIZE_BYTES: Final = 2048


class TrafficClass:
    """A fair queue, and the window that limits and paces its requests."""

    def __init__(self, gateway_count: int) -> None:
        self.queue = FairQueue()
        self.window = Window(gateway_count)
        self.is_yielding = False


@dataclass(slots=True, eq=False)
class BatchPlan:
    requests: list[Request]
    costs_ms: dict[TrafficClass, float]  # That of the first class includes the overhead.
    is_background: bool
    start_time_ms: float
    delay_ms: float = 0.0  # How long its stages have queued so far.
    is_deferred: bool = False  # Whether it has waited for another gateway's batch.


class Scheduler:
    """The background holds bulk requests and backlogs, so that no other request waits for them.

    Both classes share each batch, whose overhead is then paid once.
    """

    def __init__(self, gateway_count: int, random: Random) -> None:
        self.requests: dict[bytes, Request] = {}  # Queued or running, by key.
        self.foreground = TrafficClass(gateway_count)
        self.background = TrafficClass(gateway_count)
        self.plans: list[BatchPlan] = []  # Of the running batches.
        self.estimates: dict[bytes, LatencyEstimates] = defaultdict(LatencyEstimates)  # By model.
        self.duration = DurationEstimate()
        self._gateway_count = gateway_count
        self._random = random
        self._manifests: Mapping[bytes, ModelManifest] = {}
        self.round_trip_ms = 0.0  # The pool's.
        self.base_times = BaseTimes()
        self._delay_ms = 0.0  # The mean queueing delay of the latest batches.
        # By tenant ID and `is_bulk`.
        self._tenant_sizes_bytes: Counter[tuple[bytes, bool]] = Counter()
        self._size_bytes = 0
        # By tenant: when its latest foreground batch started, unless it was demoted since.
        self._foreground_times_ms: dict[bytes, float] = {}
        # By tenant: a leaky bucket of its interactive requests' cost, and when it was updated.
        self._buckets: dict[bytes, tuple[float, float]] = {}
        self._last_request_count = 0
        self._start_times_ms: dict[bytes, float] = {}  # Of each model's latest batch.
        # When the background was last served or began to yield, and a factor on its next wait.
        self._background_time_ms, self._jitter = -math.inf, 1.0

    def set_policy(self, manifests: Mapping[bytes, ModelManifest], gateway_count: int) -> None:
        """Drop the requests of retired models, which the ledger refuses at their deadlines."""
        self._gateway_count = gateway_count
        for traffic_class in (self.foreground, self.background):
            traffic_class.window.set_gateway_count(gateway_count)
        if manifests.keys() != self._manifests.keys():
            self._manifests = manifests
            self.remove_requests(
                [key for key, item in self.requests.items() if item.model_id not in manifests]
            )

    def is_congested(self) -> bool:
        return bool(self.requests) and self.get_congestion() >= 1

    def get_congestion(self) -> float:
        """Return the queueing delay as a share of its target, up to 1."""
        return min(self._get_delay_ms() / TARGET_DELAY_MS, 1.0)

    def estimate_batch_timeout_ms(self) -> float:
        """Return the time after which another gateway's batch is late."""
        return max(TARGET_DELAY_MS, 2 * self.duration.median_ms, 2 * self._get_delay_ms())

    def count_overlapping_batches(self) -> float:
        """Return 1, plus the batches that start during another's round trips to the pool.

        Those are one for the checks, one for an extension, and about one for the near workers.
        """
        return 1 + 3 * self.round_trip_ms / self._get_interval_ms()

    def is_queue_full(self, key: FlowKey, *, binding_timeout_ms: float | None) -> bool:
        """`binding_timeout_ms` is the time to the deadline of a request that is bound on arrival.

        Such a request cannot be shed later, so it needs a short backlog.
        """
        tenant_size_bytes = self._tenant_sizes_bytes[key.tenant_id, key.is_bulk]
        if tenant_size_bytes + self._size_bytes >= _MAX_SIZE_BYTES:
            return True
        return binding_timeout_ms is not None and self.has_long_backlog(key, binding_timeout_ms)

    def has_long_backlog(self, key: FlowKey, timeout_ms: float) -> bool:
        """Return False if the flow is not overloaded, and drains within `timeout_ms` even if each
        batch of it takes a task's whole time to live.
        """
        if (flow := self.background.queue.flows.get(key)) is None:
            return False
        batch_count = max(timeout_ms / MIN_TTL_MS, 1.0)
        max_cost_ms = batch_count * self._get_cost_limit_ms(self.background)
        return self.background.queue.is_overloaded(key) or flow.cost_ms > max_cost_ms

    def add_request(self, request: Request, now_ms: float) -> None:
        """Queue `request` in place of any other with its key."""
        self.remove_requests([request.key])
        if manifest := self._manifests.get(request.model_id):
            request.arrival_time_ms, request.is_active, request.is_demoted = now_ms, True, False
            request.cost_ms = estimate_cost_ms(manifest, len(request.text))
            self.requests[request.key] = request
            self._count_size(request, 1)
            self._get_queue(request).push_request(request)
            if not request.is_bulk and self._charge_bucket(request, now_ms):
                self._demote_flow(get_flow_key(request), now_ms)

    def remove_requests(self, request_keys: Iterable[bytes]) -> None:
        """Most of `request_keys` may be other gateways'."""
        for key in list(filter(self.requests.__contains__, request_keys)):
            if request := self.requests.pop(key, None):
                request.is_active = False
                self._get_queue(request).discard_request(request)
                self._count_size(request, -1)

    def list_excess_requests(self, *, log_time_ms: float, now_ms: float) -> list[Request]:
        """Return the queued requests to shed."""
        return [
            request
            for item in (self.foreground, self.background)
            for request in item.queue.list_excess_requests(
                duration_ms=self.duration.median_ms, log_time_ms=log_time_ms, now_ms=now_ms
            )
        ]

    def plan_batch(self, usable_model_ids: set[bytes], now_ms: float) -> BatchPlan | None:
        """Take the requests of a batch that should start now."""
        self._update_yielding(now_ms)
        limits_ms = {
            item: self._get_cost_limit_ms(item)
            for item in (self.foreground, self.background)
            if item.queue.flows and self._is_window_open(item)
        }
        model_ids = self._find_due_models(usable_model_ids, limits_ms, now_ms)
        limits_ms = {item: limits_ms[item] for item in limits_ms if item.queue.has_model(model_ids)}
        if self.foreground not in limits_ms and not (limits_ms and self._is_background_due(now_ms)):
            return None
        plan = BatchPlan([], {}, self.foreground not in limits_ms, now_ms)
        free_ms = FULL_BATCH_COST_MS
        for item, limit_ms in limits_ms.items():
            is_first = not plan.requests
            model_ids = model_ids if is_first else {plan.requests[0].model_id}
            max_ms = min(max(limit_ms, _BATCH_OVERHEAD_MS * is_first), free_ms)
            if requests := item.queue.take_requests(max_ms, model_ids, min_count=is_first):
                cost_ms = sum([request.cost_ms for request in requests])
                free_ms -= cost_ms
                plan.requests += requests
                plan.costs_ms[item] = cost_ms + _BATCH_OVERHEAD_MS * is_first
        self._start_batch(plan, now_ms)
        return plan

    def finish_batch(self, plan: BatchPlan, now_ms: float) -> None:
        """Adjust the windows, and queue anew the requests that have no outcome."""
        self._delay_ms = (self._delay_ms + plan.delay_ms) / 2
        is_minimal = all(item.window.is_minimal() for item in plan.costs_ms)
        if is_minimal and plan.delay_ms > TARGET_DELAY_MS:
            self.base_times.raise_times()
        for item, cost_ms in plan.costs_ms.items():
            item.window.adjust_size(cost_ms, self._get_load(item))
            item.window.running_cost_ms -= cost_ms
        if not (self.background.queue.flows or self._is_running(self.background)):
            self.background.window.restart()
        self.plans.remove(plan)
        if not (plan.is_deferred or all(request.is_active for request in plan.requests)):
            self.duration.add_sample(
                cost_ms=sum(plan.costs_ms.values()), duration_ms=now_ms - plan.start_time_ms
            )
        for request in plan.requests:
            if request.is_active:
                self._get_queue(request).push_request(request)

    def _is_running(self, traffic_class: TrafficClass) -> bool:
        return any(traffic_class in plan.costs_ms for plan in self.plans)

    def _update_yielding(self, now_ms: float) -> None:
        """The background yields if a tenant that is not demoted has a recent or running batch."""
        times_ms = self._foreground_times_ms
        is_recent = now_ms - max(times_ms.values(), default=-math.inf) < MIN_TTL_MS
        self.background.is_yielding = is_recent or any(
            not plan.is_background and plan.requests[0].tenant_id in times_ms for plan in self.plans
        )
        if self.background.is_yielding and not self.background.queue.flows:
            self._restart_background_wait(now_ms)

    def _get_load(self, traffic_class: TrafficClass) -> float:
        """Return the queueing delay as a share of the class's target.

        A class that yields may add about as much delay as the other's requests have anyway.
        """
        if traffic_class.is_yielding:
            return self._get_delay_ms() / (self._get_interval_ms() + self.round_trip_ms)
        return self._get_delay_ms() / TARGET_DELAY_MS

    def _is_window_open(self, traffic_class: TrafficClass) -> bool:
        """The size adapts only as batches end, so twice the target delay closes it at once."""
        if self._is_running(traffic_class):
            window = traffic_class.window
            is_fitting = window.running_cost_ms < window.size_ms
            return is_fitting and self._get_load(traffic_class) < 2
        # The foreground's batches measure the delay for a class that yields to them.
        return not (traffic_class.is_yielding and self.get_congestion() >= 1)

    def _get_cost_limit_ms(self, traffic_class: TrafficClass) -> float:
        """A batch's checks are one burst, so a class that yields spreads its window evenly.

        The batches in transit share the window too. One large batch would idle the links during
        its round trips, and then queue at them.
        """
        batch_count = PIPELINE_DEPTH if traffic_class.is_yielding else 1
        return traffic_class.window.size_ms / max(batch_count, self.count_overlapping_batches())

    def _restart_background_wait(self, now_ms: float) -> None:
        """A backlog begins at all gateways at once, so the jitter desynchronizes them."""
        self._background_time_ms, self._jitter = now_ms, 2 * self._random.random()

    def _get_queue(self, request: Request) -> FairQueue:
        return (self.background if request.is_bulk or request.is_demoted else self.foreground).queue

    def _get_interval_ms(self) -> float:
        return _BATCH_INTERVAL_MS * math.sqrt(self._gateway_count)

    def _is_background_due(self, now_ms: float) -> bool:
        """A small window makes the background's own batches rarer instead of smaller."""
        interval_count = 2 * _BATCH_OVERHEAD_MS / self._get_cost_limit_ms(self.background) - 1
        wait_ms = interval_count * self._get_interval_ms() * (1 + self.get_congestion())
        return now_ms - self._background_time_ms >= min(wait_ms, MIN_TTL_MS) * self._jitter

    def _find_due_models(
        self, model_ids: set[bytes], limits_ms: Mapping[TrafficClass, float], now_ms: float
    ) -> set[bytes]:
        """A batch costs about 200 signatures whatever its size, so a partial one waits for more.

        It waits longer while work queues. On an idle gateway, the few callers may all be waiting
        for their answers, so it waits only in proportion to the previous batch.
        """
        cost_ms = sum([min(item.queue.cost_ms, limit_ms) for item, limit_ms in limits_ms.items()])
        if cost_ms >= FULL_BATCH_COST_MS:
            return model_ids
        interval_ms = self._get_interval_ms() * (1 + self.get_congestion())
        if not self.plans:
            network_count = (self._last_request_count - 1) * self._gateway_count
            interval_ms *= min(network_count * TASK_OVERHEAD_MS / FULL_BATCH_COST_MS, 1.0)
        times_ms = self._start_times_ms
        return {key for key in model_ids if now_ms - times_ms.get(key, -math.inf) >= interval_ms}

    def _get_delay_ms(self) -> float:
        """A rise shows in the running batches before any of them ends."""
        return max([self._delay_ms, *(plan.delay_ms for plan in self.plans)])

    def _charge_bucket(self, request: Request, now_ms: float) -> bool:
        """Return whether the tenant exceeds its rate, or has more than a batch queued."""
        key, rate = get_flow_key(request), _MAX_FOREGROUND_RATE / self._gateway_count
        burst_ms = min(rate * self._get_interval_ms(), _BATCH_OVERHEAD_MS)
        if self.background.queue.is_overloaded(key) and self._has_other_tenant(key, now_ms):
            rate /= MAX_SLOWDOWN  # The full rate may be more than the network can serve.
        level_ms, time_ms = self._buckets.get(key.tenant_id, (0.0, now_ms))
        level_ms -= min((now_ms - time_ms) * rate, level_ms)
        self._buckets[key.tenant_id] = min(level_ms + request.cost_ms, 2 * burst_ms), now_ms
        queued_ms = self.foreground.queue.flows[key].cost_ms - request.cost_ms
        return level_ms > burst_ms or queued_ms > FULL_BATCH_COST_MS

    def _has_other_tenant(self, key: FlowKey, now_ms: float) -> bool:
        return any(
            tenant_id != key.tenant_id and now_ms - time_ms < MIN_TTL_MS
            for tenant_id, time_ms in self._foreground_times_ms.items()
        )

    def _demote_flow(self, key: FlowKey, now_ms: float) -> None:
        self._foreground_times_ms.pop(key.tenant_id, None)
        for request in self.foreground.queue.take_flow(key):
            request.is_demoted = True
            self.background.queue.push_request(request)

    def _start_batch(self, plan: BatchPlan, now_ms: float) -> None:
        self.plans.append(plan)
        for item, cost_ms in plan.costs_ms.items():
            item.window.running_cost_ms += cost_ms
        model_id, self._last_request_count = plan.requests[0].model_id, len(plan.requests)
        self._start_times_ms[model_id] = now_ms
        has_other_model = self.background.queue.has_model(self._manifests.keys() - {model_id})
        if plan.is_background or (self.background in plan.costs_ms and not has_other_model):
            self._restart_background_wait(now_ms)
        for request in plan.requests:
            if self._get_queue(request) is self.foreground.queue:
                self._foreground_times_ms[request.tenant_id] = now_ms

    def _count_size(self, request: Request, sign: int) -> None:
        size_bytes = sign * (len(request.text) + _REQUEST_SIZE_BYTES)
        self._tenant_sizes_bytes[request.tenant_id, request.is_bulk] += size_bytes
        self._size_bytes += size_bytes
