"""Queues requests and decides when a batch starts. It sheds on facts, and predicts nothing."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Final

from venire.gateway.executor.backlogs import Backlogs
from venire.gateway.executor.delays import BatchDelays, Delays
from venire.gateway.executor.fair_queue import FairQueue, FlowKey, get_flow_key
from venire.gateway.executor.latency import (
    MAX_SLOWDOWN,
    MIN_TTL_MS,
    DurationEstimate,
    LatencyEstimates,
)
from venire.gateway.executor.loads import NodeLoads
from venire.gateway.executor.request import FULL_BATCH_COST_MS, TASK_OVERHEAD_MS, Request
from venire.gateway.executor.window import PIPELINE_DEPTH, TARGET_DELAY_MS, Window
from venire.protocol.epochs import Epoch
from venire.protocol.limits import DEFAULT_DEADLINE_MS, SEGMENT_COUNT

# Between the partial batches of a network's only gateway. Every signer checks every batch, and
# the sum of that cost and of the requests' wait is least if it grows as the root of their count.
_BATCH_INTERVAL_MS: Final = 60
# A tenant's bulk requests may hold as many bytes as remain free, and so may its interactive ones.
# Either kind alone thus takes half.
_MAX_SIZE_BYTES: Final = 128 * 1024 * 1024
# The memory of a request besides its text, here and in each replica's ledger.
_REQUEST_SIZE_BYTES: Final = 2048


@dataclass(slots=True, eq=False, kw_only=True)
class BatchPlan:
    requests: list[Request]
    cost_ms: float
    task_ms: float  # The expected duration of one task, without its overhead.
    reference_ms: float  # The arithmetic of one task on the reference core.
    is_background: bool
    is_beyond_window: bool
    is_minimal: bool  # Whether the window was at its minimum when it started.
    start_time_ms: float
    delays: BatchDelays
    is_deferred: bool = False  # Whether it has waited for another gateway's batch.


class Scheduler:
    """All flows of a model share its batches, whose overhead is then paid once."""

    def __init__(self, epoch: Epoch, loads: NodeLoads) -> None:
        self.requests: dict[bytes, Request] = {}  # Queued or running, by key.
        self.queue = FairQueue()
        self.window = Window(len(epoch.policy.gateways))
        self.plans: list[BatchPlan] = []  # Of the running batches.
        self.estimates: dict[bytes, LatencyEstimates] = defaultdict(LatencyEstimates)  # By model.
        self.duration = DurationEstimate()
        self.delays = Delays()
        self._backlogs = Backlogs()
        self._epoch = epoch
        self._loads = loads
        # By tenant ID and `is_bulk`.
        self._tenant_sizes_bytes: Counter[tuple[bytes, bool]] = Counter()
        self._size_bytes = 0
        self._last_request_count = 0
        self._start_times_ms: dict[bytes, float] = {}  # Of each model's latest batch.
        self._arrival_time_ms = 0.0  # Of the latest request.

    def set_epoch(self, epoch: Epoch) -> None:
        """Drop the requests of retired models, which the ledger refuses at their deadlines."""
        manifests, previous, self._epoch = epoch.manifests, self._epoch.manifests, epoch
        self.window.set_gateway_count(len(epoch.policy.gateways))
        if manifests.keys() != previous.keys():
            self.remove_requests(
                [key for key, item in self.requests.items() if item.model_id not in manifests]
            )

    def is_congested(self) -> bool:
        """Return whether batches queue for longer than they should, or over a window waits."""
        queued_ms = sum([flow.cost_ms for flow in self.queue.flows.values()])
        return bool(self.requests) and (
            self.delays.is_congested() or queued_ms > self.window.size_ms + FULL_BATCH_COST_MS
        )

    def estimate_batch_timeout_ms(self) -> float:
        """Return the time after which another gateway's batch is late."""
        return max(TARGET_DELAY_MS * max(self.delays.get_load(), 1), 2 * self.duration.median_ms)

    def count_overlapping_batches(self) -> float:
        """Return 1, plus the batches that start during another's round trips to the pool.

        Those are one for the checks, one for an extension, and about one for the near workers.
        """
        return 1 + 3 * self.delays.round_trip_ms / self._get_interval_ms()

    def is_queue_full(self, key: FlowKey, *, timeout_ms: float, is_sheddable: bool) -> bool:
        """A request that is bound on arrival cannot be shed later, so it needs a short backlog.

        One that could be shed is rejected at once if its flow has just missed a similar timeout,
        and still has two windows of work queued.
        """
        tenant_size_bytes = self._tenant_sizes_bytes[key.tenant_id, key.is_bulk]
        if tenant_size_bytes + self._size_bytes >= _MAX_SIZE_BYTES:
            return True
        if not is_sheddable:
            return self.has_long_backlog(key, timeout_ms)
        if key.is_bulk or timeout_ms > 2 * self.queue.get_missed_timeout_ms(key):
            return False
        if is_full := self._get_backlog_ms(key) > 2 * max(self.window.size_ms, TASK_OVERHEAD_MS):
            self.queue.extend_overload(key, self._arrival_time_ms)
        return is_full

    def has_long_backlog(self, key: FlowKey, timeout_ms: float) -> bool:
        """Return False if the flow is not overloaded, and drains within `timeout_ms` even if each
        batch of it takes a task's whole time to live.
        """
        backlog_ms = self._get_backlog_ms(key)
        if backlog_ms and self.queue.get_missed_timeout_ms(key):
            return True
        # An idle gateway's window is merely untested. Bulk items can wait unbound instead.
        idle_ms = 2 * self.window.initial_size_ms * (not (key.is_bulk or self.window.is_minimal()))
        limit_ms = max(self._get_cost_limit_ms(), idle_ms)
        return backlog_ms > max(timeout_ms / MIN_TTL_MS, 1.0) * limit_ms

    def add_request(self, request: Request, now_ms: float) -> None:
        """Queue `request` in place of any other with its key."""
        self.remove_requests([request.key])
        if manifest := self._epoch.manifests.get(request.model_id):
            request.arrival_time_ms = self._arrival_time_ms = now_ms
            request.is_active, request.is_demoted = True, False
            request.set_cost(manifest, self._loads.get_pool_slowdown(request.model_id))
            self.requests[request.key] = request
            self._count_size(request, 1)
            self.queue.push_request(request)
            flow = self.queue.flows[key := get_flow_key(request)]
            is_long = flow.cost_ms - request.cost_ms > self._get_cost_limit_ms()
            if not request.is_bulk and (is_long or flow.batch_share > 1):
                self.queue.demote_flow(key)
                self._backlogs.record_demotion(key)

    def remove_requests(self, request_keys: Iterable[bytes]) -> None:
        """Most of `request_keys` may be other gateways'."""
        for key in list(filter(self.requests.__contains__, request_keys)):
            if request := self.requests.pop(key, None):
                request.is_active = False
                self.queue.discard_request(request)
                self._count_size(request, -1)

    def list_excess_requests(self, *, log_time_ms: float, now_ms: float) -> list[Request]:
        """Return the queued requests to shed."""
        return self.queue.list_excess_requests(
            duration_ms=self.duration.median_ms, log_time_ms=log_time_ms, now_ms=now_ms
        )

    def plan_batch(self, usable_model_ids: set[bytes], now_ms: float) -> BatchPlan | None:
        """Take the requests of a batch that should start now.

        Flows without a backlog need not wait for the window. A backlog always has one batch.
        """
        flows, window = self.queue.flows, self.window
        if not flows:
            return None
        load, limit_ms = self.delays.get_load(), self._get_cost_limit_ms()
        extra_count = sum([plan.is_beyond_window for plan in self.plans])
        is_open = window.is_open(load, now_ms, is_empty=extra_count == len(self.plans))
        # The batches' overhead alone then overloads the network, so they run one at a time.
        is_serial = load > 1 and window.is_minimal()
        if is_serial and not all(plan.is_deferred for plan in self.plans):
            return None
        if not is_open and extra_count >= PIPELINE_DEPTH:
            return None
        model_ids = self._find_due_models(usable_model_ids, load, limit_ms * is_open, now_ms)
        if not model_ids:
            return None
        self._backlogs.record_queued_flows(flows, now_ms)
        sparse_keys = [key for key in flows if self._is_sparse(key, now_ms)]
        self._backlogs.record_sparse_flows(sparse_keys, now_ms)
        self.delays.is_pool_shared = self._backlogs.is_pool_shared()
        keys = [key for key in (flows if is_open else sparse_keys) if key.model_id in model_ids]
        if not keys:
            return None
        model_id = self.queue.find_next_request(keys).model_id
        if not is_open:
            # A tenant's backlog has the same share, so this leaves room for all of these flows.
            min_ms = 2 * sum([flows[key].cost_ms for key in keys if key.model_id == model_id])
            free_ms = (2 * window.size_ms - window.running_cost_ms) * (load < 2)
            limit_ms = min(max(free_ms, min_ms), limit_ms)
        limit_ms = min(limit_ms, self._compute_max_cost_ms(model_id))
        requests = self.queue.take_requests(model_id, limit_ms, is_strict=not is_open)
        return self._start_batch(requests, now_ms, is_beyond_window=not is_open)

    def finish_batch(self, plan: BatchPlan, now_ms: float) -> None:
        """Adjust the window, and queue anew the requests that have no outcome."""
        window, duration_ms = self.window, now_ms - plan.start_time_ms
        load = self.delays.record_batch(
            plan.delays, is_minimal=plan.is_minimal and window.is_minimal()
        )
        max_growth = 2 if self.delays.is_pool_shared else MAX_SLOWDOWN
        window.finish_batch(plan.cost_ms, self.delays.get_load(), max_growth=max_growth)
        if plan.is_minimal and not plan.is_beyond_window and load > 1:
            window.postpone_opening(cost_ms=plan.cost_ms, duration_ms=duration_ms, now_ms=now_ms)
        self.delays.running.remove(plan.delays)
        self.plans.remove(plan)
        if not (plan.is_deferred or all(request.is_active for request in plan.requests)):
            self.duration.add_sample(cost_ms=plan.cost_ms, duration_ms=duration_ms)
        for request in plan.requests:
            if request.is_active:
                self.queue.push_request(request)

    def _get_backlog_ms(self, key: FlowKey) -> float:
        flow = self.queue.flows.get(key._replace(is_demoted=not key.is_bulk))
        return flow.cost_ms if flow else 0.0

    def _get_cost_limit_ms(self) -> float:
        """The batches in transit share the window.

        One large batch would idle the nodes and links during its other stages, and then queue.
        """
        depth = PIPELINE_DEPTH / len(self._epoch.policy.gateways)
        size_ms = self.window.size_ms / max(depth, self.count_overlapping_batches())
        return max(size_ms, TASK_OVERHEAD_MS)

    def _get_span(self, model_id: bytes) -> int:
        return len(self._epoch.policy.list_committee_segments(model_id)[0])

    def _compute_max_cost_ms(self, model_id: bytes) -> float:
        """Return the cost at which the workers and a check take a quarter of the default deadline.

        A later deadline allows no more, since a longer task would delay others at its nodes.
        """
        cost_count = SEGMENT_COUNT + MAX_SLOWDOWN * self._get_span(model_id)
        return DEFAULT_DEADLINE_MS / MAX_SLOWDOWN / cost_count

    def _get_interval_ms(self) -> float:
        return _BATCH_INTERVAL_MS * math.sqrt(len(self._epoch.policy.gateways))

    def _find_due_models(
        self, model_ids: set[bytes], load: float, limit_ms: float, now_ms: float
    ) -> set[bytes]:
        """A batch costs about 200 signatures whatever its size, so a partial one waits for more.

        It waits longer while work queues, unless that overhead is already negligible. On an idle
        gateway, the few callers may all be waiting for their answers, so it waits only in
        proportion to the previous batch.
        """
        interval_ms, min_factor = self._get_interval_ms(), 1.0
        if not self.plans:
            network_count = (self._last_request_count - 1) * len(self._epoch.policy.gateways)
            min_factor = min(network_count * TASK_OVERHEAD_MS / FULL_BATCH_COST_MS, 1.0)
        extra_factor = min(self._compute_pacing_factor(load), 2)
        due_ids = set()
        for model_id in model_ids:
            waited_ms = now_ms - self._start_times_ms.get(model_id, -math.inf)
            cost_ms, full_cost_ms = self._measure_next_batch(model_id, limit_ms)
            factor = min_factor + extra_factor * (cost_ms < FULL_BATCH_COST_MS)
            if waited_ms >= factor * interval_ms or cost_ms >= full_cost_ms:
                due_ids.add(model_id)
        return due_ids

    def _compute_pacing_factor(self, load: float) -> float:
        """Return by how many intervals `load` postpones a partial batch."""
        if not self._backlogs.has_any_backlog():
            # The window then limits nothing, so the pacing alone must hold the delay at its target.
            return (2 * load) ** MAX_SLOWDOWN
        return load**2 * (self.delays.is_pool_shared or self.window.is_minimal())

    def _is_sparse(self, key: FlowKey, now_ms: float) -> bool:
        """Return whether the flow has no backlog, or only a few requests follow its burst."""
        if not self._backlogs.has_backlog(key):
            return True
        if key.is_bulk or key.is_demoted or self.queue.get_missed_timeout_ms(key):
            return False
        flow = self.queue.flows[key]
        waited_ms = now_ms - flow.entries[0][-1].arrival_time_ms
        return flow.cost_ms < TASK_OVERHEAD_MS / 2 and waited_ms >= self._get_interval_ms()

    def _measure_next_batch(self, model_id: bytes, limit_ms: float) -> tuple[float, float]:
        """Return the cost that a batch could take now, and that at which it is full.

        The first is 0 if it is below FULL_BATCH_COST_MS.
        """
        flows = [flow for key, flow in self.queue.flows.items() if key.model_id == model_id]
        cost_ms = sum([flow.cost_ms for flow in flows])
        if min(cost_ms, limit_ms) < FULL_BATCH_COST_MS:
            return 0.0, math.inf
        full_cost_ms = cost_ms / sum([flow.batch_share for flow in flows])
        return min(cost_ms, limit_ms), min(full_cost_ms, self._compute_max_cost_ms(model_id))

    def _start_batch(
        self, requests: list[Request], now_ms: float, *, is_beyond_window: bool
    ) -> BatchPlan:
        model_id, cost_ms = requests[0].model_id, sum([request.cost_ms for request in requests])
        span = self._get_span(model_id)
        plan = BatchPlan(
            requests=requests,
            cost_ms=cost_ms,
            task_ms=span * cost_ms,
            reference_ms=span * sum([request.reference_ms for request in requests]),
            is_background=all(request.is_bulk or request.is_demoted for request in requests),
            is_beyond_window=is_beyond_window,
            is_minimal=self.window.is_minimal(),
            start_time_ms=now_ms,
            delays=BatchDelays(model_id, span * cost_ms),
        )
        self.delays.running.append(plan.delays)
        self.plans.append(plan)
        self.window.running_cost_ms += plan.cost_ms
        self._start_times_ms[model_id], self._last_request_count = now_ms, len(requests)
        return plan

    def _count_size(self, request: Request, sign: int) -> None:
        size_bytes = sign * (len(request.text) + _REQUEST_SIZE_BYTES)
        self._tenant_sizes_bytes[request.tenant_id, request.is_bulk] += size_bytes
        self._size_bytes += size_bytes
