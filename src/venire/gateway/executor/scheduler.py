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
# No limit makes a batch smaller, since the overhead is then a third of the cost.
_MIN_BATCH_COST_MS: Final = 2 * TASK_OVERHEAD_MS
# The background's targets. Alone, only its throughput matters. While the foreground has traffic,
# the delay is a part of that traffic's latency.
_BACKGROUND_DELAY_MS: Final = TARGET_DELAY_MS * 2
_YIELD_DELAY_MS: Final = TARGET_DELAY_MS / 3
# A tenant may hold as many bytes as remain free, so that one alone takes half.
_MAX_SIZE_BYTES: Final = 128 * 1024 * 1024
# The memory of a request besides its text, here and in each replica's ledger.
_REQUEST_SIZE_BYTES: Final = 2048


class TrafficClass:
    """A fair queue, and the window and the estimates of its batches."""

    def __init__(self, gateway_count: int, *, is_background: bool) -> None:
        self.is_background = is_background
        self.queue = FairQueue()
        self.window = Window(gateway_count)
        self.estimates: dict[bytes, LatencyEstimates] = defaultdict(LatencyEstimates)  # By model.
        self.duration = DurationEstimate()
        self.plans: list[BatchPlan] = []  # Of the running batches.
        self.start_time_ms = self.resume_time_ms = -math.inf


@dataclass(slots=True, eq=False)
class BatchPlan:
    requests: list[Request]
    traffic_class: TrafficClass
    cost_ms: float  # With a task's overhead.
    start_time_ms: float
    delay_ms: float = 0.0  # How long its stages have queued so far.


class Scheduler:
    """The background holds bulk requests and backlogs, so that no other request waits for them."""

    def __init__(self, gateway_count: int, random: Random) -> None:
        self.requests: dict[bytes, Request] = {}  # Queued or running, by key.
        self.foreground = TrafficClass(gateway_count, is_background=False)
        self.background = TrafficClass(gateway_count, is_background=True)
        self._gateway_count = gateway_count
        self._random = random
        self._manifests: Mapping[bytes, ModelManifest] = {}
        self.round_trip_ms = 0.0  # The pool's.
        self.base_times = BaseTimes()
        self._delay_ms = 0.0  # The mean queueing delay of the latest batches.
        self._tenant_sizes_bytes: Counter[bytes] = Counter()
        self._size_bytes = 0
        # By tenant: when its latest foreground batch started, unless it was demoted since.
        self._foreground_times_ms: dict[bytes, float] = {}
        # By tenant: a leaky bucket of its interactive requests' cost, and when it was updated.
        self._buckets: dict[bytes, tuple[float, float]] = {}
        self._last_request_count = 0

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

    def count_overlapping_batches(self) -> float:
        """Return 1, plus the batches that start during another's round trips to the pool.

        Those are one for the checks, one for an extension, and about one for the near workers.
        """
        return 1 + 3 * self.round_trip_ms / self._get_interval_ms()

    def is_queue_full(self, key: FlowKey, *, binding_timeout_ms: float | None) -> bool:
        """`binding_timeout_ms` is the time to the deadline of a request that is bound on arrival.

        Such a request cannot be shed later, so it needs a backlog that is not overloaded, and that
        drains in time even if each window of it takes a task's whole time to live.
        """
        if self._tenant_sizes_bytes[key.tenant_id] + self._size_bytes >= _MAX_SIZE_BYTES:
            return True
        flow = self.background.queue.flows.get(key)
        if binding_timeout_ms is None or flow is None:
            return False
        window_count = max(binding_timeout_ms / MIN_TTL_MS, 1.0)
        max_cost_ms = window_count * self.background.window.size_ms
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
                duration_ms=item.duration.median_ms, log_time_ms=log_time_ms, now_ms=now_ms
            )
        ]

    def plan_batch(self, usable_model_ids: set[bytes], now_ms: float) -> BatchPlan | None:
        """Take the requests of a batch that should start now."""
        for traffic_class in (self.foreground, self.background):
            if not (
                traffic_class.queue.flows
                and self._is_window_open(traffic_class, now_ms)
                and self._is_batch_due(traffic_class, now_ms)
            ):
                continue
            cost_limit_ms = self._get_cost_limit_ms(traffic_class, now_ms)
            if requests := traffic_class.queue.take_requests(cost_limit_ms, usable_model_ids):
                return self._start_batch(traffic_class, requests, now_ms)
        return None

    def finish_batch(self, plan: BatchPlan, now_ms: float) -> None:
        """Adjust the window, and queue anew the requests that have no outcome."""
        traffic_class, window = plan.traffic_class, plan.traffic_class.window
        delay_ms, duration_ms = plan.delay_ms, now_ms - plan.start_time_ms
        target_ms = self._get_target_ms(traffic_class, now_ms)
        self._delay_ms = (self._delay_ms + delay_ms) / 2
        if window.is_minimal() and delay_ms > TARGET_DELAY_MS:
            self.base_times.raise_times()
        # A batch does not queue behind itself, but the other class's batches do.
        window.adjust_size(plan.cost_ms, self._get_delay_ms() / target_ms)
        window.running_cost_ms -= plan.cost_ms
        traffic_class.plans.remove(plan)
        if not (
            traffic_class.is_background or self.background.plans or self.background.queue.flows
        ):
            self.background.window.restart()
        if traffic_class.is_background:
            # A window below the cost of a batch makes batches rarer. The jitter desynchronizes
            # the gateways, which all see the same delay.
            pause_ms = (plan.cost_ms / window.size_ms - 1) * duration_ms
            pause_ms = min(pause_ms, MIN_TTL_MS) * (1 / 2 + self._random.random())
            traffic_class.resume_time_ms = now_ms + pause_ms
        if not all(request.is_active for request in plan.requests):
            traffic_class.duration.add_sample(cost_ms=plan.cost_ms, duration_ms=duration_ms)
        for request in plan.requests:
            if request.is_active:
                self._get_queue(request).push_request(request)

    def _is_yielding(self, traffic_class: TrafficClass, now_ms: float) -> bool:
        """Return whether a tenant that is not demoted has a recent or running foreground batch."""
        times_ms = self._foreground_times_ms
        return traffic_class.is_background and (
            now_ms - max(times_ms.values(), default=-math.inf) < MIN_TTL_MS
            or any(plan.requests[0].tenant_id in times_ms for plan in self.foreground.plans)
        )

    def _get_target_ms(self, traffic_class: TrafficClass, now_ms: float) -> float:
        if self._is_yielding(traffic_class, now_ms):
            return _YIELD_DELAY_MS
        return _BACKGROUND_DELAY_MS if traffic_class.is_background else TARGET_DELAY_MS

    def _is_window_open(self, traffic_class: TrafficClass, now_ms: float) -> bool:
        """The size adapts only as batches end, so twice the target delay closes it at once."""
        if not traffic_class.plans:
            # The foreground's batches measure the delay for a class that yields to them.
            if self._is_yielding(traffic_class, now_ms) and self.get_congestion() >= 1:
                self._defer_background(now_ms)
                return False
            return now_ms >= traffic_class.resume_time_ms
        window, target_ms = traffic_class.window, self._get_target_ms(traffic_class, now_ms)
        cost_ms = min(traffic_class.queue.cost_ms, self._get_cost_limit_ms(traffic_class, now_ms))
        is_fitting = window.running_cost_ms + cost_ms / 2 < window.size_ms
        return is_fitting and self._get_delay_ms() < 2 * target_ms

    def _defer_background(self, now_ms: float) -> None:
        """A backlog begins, and a delay ends, at all gateways at once. They start in turn."""
        wait_ms = self._random.random() * (self._gateway_count - 1) * self._get_interval_ms()
        self.background.resume_time_ms = now_ms + wait_ms

    def _get_queue(self, request: Request) -> FairQueue:
        return (self.background if request.is_bulk or request.is_demoted else self.foreground).queue

    def _get_cost_limit_ms(self, traffic_class: TrafficClass, now_ms: float) -> float:
        """Every batch's checks are one burst, so a class that yields sends smaller ones.

        The batches in transit share the window too. One large batch would idle the links during
        its round trips, and then queue at them.
        """
        size_ms = traffic_class.window.size_ms / (1 + self._is_yielding(traffic_class, now_ms))
        min_ms = self._get_burst_ms() * (1 + traffic_class.is_background)
        size_ms = max(size_ms, min_ms) / self.count_overlapping_batches()
        return min(max(size_ms, _MIN_BATCH_COST_MS), FULL_BATCH_COST_MS)

    def _get_burst_ms(self) -> float:
        """Return the cost by which a tenant may exceed its rate: what arrives between batches."""
        burst_ms = _MAX_FOREGROUND_RATE / self._gateway_count * self._get_interval_ms()
        return min(burst_ms, _MIN_BATCH_COST_MS)

    def _get_interval_ms(self) -> float:
        return _BATCH_INTERVAL_MS * math.sqrt(self._gateway_count)

    def _is_batch_due(self, traffic_class: TrafficClass, now_ms: float) -> bool:
        """A batch costs about 200 signatures whatever its size, so a partial one waits for more.

        It waits longer while work queues. On an idle gateway, the few callers may all be waiting
        for their answers, so it waits only in proportion to the previous batch.
        """
        if traffic_class.queue.cost_ms >= self._get_cost_limit_ms(traffic_class, now_ms):
            # Full batches are paced over the round trips.
            share = 1 - 1 / self.count_overlapping_batches()
            return now_ms - traffic_class.start_time_ms >= share * self._get_interval_ms()
        interval_ms = self._get_interval_ms() * max(2 * self.get_congestion(), 1.0)
        if not (self.foreground.plans or self.background.plans):
            network_count = (self._last_request_count - 1) * self._gateway_count
            interval_ms *= min(network_count * TASK_OVERHEAD_MS / FULL_BATCH_COST_MS, 1.0)
        return now_ms - traffic_class.start_time_ms >= interval_ms

    def _get_delay_ms(self) -> float:
        """A rise shows in the running batches before any of them ends."""
        plans = self.foreground.plans + self.background.plans
        return max([self._delay_ms, *(plan.delay_ms for plan in plans)])

    def _charge_bucket(self, request: Request, now_ms: float) -> bool:
        """Return whether the tenant exceeds its rate, or has more than a batch queued."""
        key, rate = get_flow_key(request), _MAX_FOREGROUND_RATE / self._gateway_count
        burst_ms = self._get_burst_ms()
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
        background = self.background
        is_idle = not background.queue.flows and background.resume_time_ms < now_ms
        if is_idle and self._is_yielding(background, now_ms):
            self._defer_background(now_ms)
        for request in self.foreground.queue.take_flow(key):
            request.is_demoted = True
            self.background.queue.push_request(request)

    def _start_batch(
        self, traffic_class: TrafficClass, requests: list[Request], now_ms: float
    ) -> BatchPlan:
        if not traffic_class.is_background:
            # A backlog yields to its own tenant's new requests, so it also shares their batches.
            for key in dict.fromkeys(map(get_flow_key, requests)):
                if self.get_congestion() >= 1 and self._has_other_tenant(key, now_ms):
                    continue
                free_ms = FULL_BATCH_COST_MS - sum([request.cost_ms for request in requests])
                limit_ms = min(free_ms, TASK_OVERHEAD_MS)
                requests += self.background.queue.take_flow_requests(key, limit_ms)
        cost_ms = sum([request.cost_ms for request in requests]) + TASK_OVERHEAD_MS
        traffic_class.plans.append(plan := BatchPlan(requests, traffic_class, cost_ms, now_ms))
        traffic_class.window.running_cost_ms += cost_ms
        traffic_class.start_time_ms, self._last_request_count = now_ms, len(requests)
        if not traffic_class.is_background:
            self._foreground_times_ms.update({request.tenant_id: now_ms for request in requests})
        return plan

    def _count_size(self, request: Request, sign: int) -> None:
        size_bytes = sign * (len(request.text) + _REQUEST_SIZE_BYTES)
        self._tenant_sizes_bytes[request.tenant_id] += size_bytes
        self._size_bytes += size_bytes
