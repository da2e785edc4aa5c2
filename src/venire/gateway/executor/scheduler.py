"""Queues requests and decides when a batch starts. It sheds only what has been seen to queue."""

import math
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Final

from venire.gateway.executor.backlogs import Backlogs
from venire.gateway.executor.delays import BatchDelays, Delays
from venire.gateway.executor.fair_queue import FairQueue, Flow, FlowKey, get_flow_key
from venire.gateway.executor.latency import (
    MAX_SLOWDOWN,
    MIN_TTL_MS,
    DurationEstimate,
    LatencyEstimates,
)
from venire.gateway.executor.loads import NodeLoads
from venire.gateway.executor.request import FULL_BATCH_COST_MS, TASK_OVERHEAD_MS, Request
from venire.gateway.executor.window import (
    PIPELINE_DEPTH,
    SHARED_TARGET_DELAY_MS,
    TARGET_DELAY_MS,
    Window,
)
from venire.protocol.epochs import Epoch
from venire.protocol.limits import DEFAULT_DEADLINE_MS, MAX_BATCH_SIZE, SEGMENT_COUNT

# Between the partial batches of a network's only gateway. Every signer checks every batch, and
# the sum of that cost and of the requests' wait is least if it grows as the root of their count.
_BATCH_INTERVAL_MS: Final = 62
# Load lengthens that interval up to this many times, and to at most 1 s. Twelve gateways' small
# batches then about fit two cores.
_MAX_INTERVAL_FACTOR: Final = 7.5
# Between the batches that overtake a backlog of their model. Each takes its overhead from that.
_SEPARATE_INTERVAL_MS: Final = 200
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
    start_time_ms: float
    start_size_ms: float  # Of the window.
    delays: BatchDelays
    peak_cost_ms: float = 0.0  # The most that the window has held while it ran.
    is_deferred: bool = False  # Whether it has waited for another gateway's batch.
    is_separate: bool = False  # Whether it overtakes a backlog that has batches of its own.
    has_stalled: bool = False  # Whether the log has stalled while it ran.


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
        self.rate_ratio = 0.0  # How many times as many requests the other gateways start.
        self._backlogs = Backlogs()
        self._epoch = epoch
        self._loads = loads
        # By tenant ID and `is_bulk`.
        self._tenant_sizes_bytes: Counter[tuple[bytes, bool]] = Counter()
        self._size_bytes = 0
        self._last_request_count = 0
        # Of the latest batch, by model ID and `BatchPlan.is_separate`.
        self._start_times_ms: dict[tuple[bytes, bool], float] = {}
        self._arrival_time_ms = 0.0  # Of the latest request.

    def set_epoch(self, epoch: Epoch) -> None:
        """Drop the requests of retired models, which the ledger refuses at their deadlines."""
        manifests, previous, self._epoch = epoch.manifests, self._epoch.manifests, epoch
        self.window.gateway_count = len(epoch.policy.gateways)
        if manifests.keys() != previous.keys():
            self.remove_requests(
                [key for key, item in self.requests.items() if item.model_id not in manifests]
            )

    def is_congested(self) -> bool:
        """Return whether batches queue for longer than they should, or requests have queued.

        The first requests of a burst are in flight, and still count once its backlog is shed.
        """
        queued_ms = sum([flow.cost_ms for flow in self.queue.flows.values()])
        return bool(self.requests) and (
            self.delays.load >= 2
            or queued_ms > self.window.size_ms + FULL_BATCH_COST_MS
            or self._backlogs.has_interactive_backlog()
        )

    def estimate_batch_timeout_ms(self) -> float:
        """Return the time after which another gateway's batch is late."""
        return max(TARGET_DELAY_MS * max(self.delays.load, 1), 2 * self.duration.median_ms)

    def compute_max_task_ms(self) -> float:
        """Return the longest task of the running batches. There must be one."""
        return max([plan.task_ms for plan in self.plans])

    def count_overlapping_batches(self) -> float:
        """Return 1, plus the batches that start during another's round trips to the pool.

        Those are one for the checks, one for an extension, and about one for the near workers.
        """
        return 1 + 3 * self.delays.round_trip_ms / self._get_interval_ms()

    def is_queue_full(self, key: FlowKey, *, timeout_ms: float, is_sheddable: bool) -> bool:
        """A request that is bound on arrival cannot be shed later, so it needs a short backlog.

        For one that could be shed, the flow is overloaded once it has missed a similar timeout, or
        once its standing queue holds 1.5 times what a loaded window can finish in `timeout_ms`. The
        queue is then kept so short that `list_excess_requests` finds nothing in it.
        """
        tenant_size_bytes = self._tenant_sizes_bytes[key.tenant_id, key.is_bulk]
        if tenant_size_bytes + self._size_bytes >= _MAX_SIZE_BYTES:
            return True
        if not is_sheddable:
            return self.has_long_backlog(key, timeout_ms)
        if key.is_bulk or not (backlog_ms := self._get_backlog_ms(key)):
            return False
        capacity_ms, now_ms = self.window.estimate_capacity_ms(timeout_ms), self._arrival_time_ms
        if timeout_ms <= 2 * self.queue.get_missed_timeout_ms(key):
            is_full = backlog_ms > capacity_ms / MAX_SLOWDOWN**2
        else:
            is_full = (
                backlog_ms > 1.5 * capacity_ms
                and self.delays.load > 1 / 2
                and self.queue.measure_backlog_wait_ms(key, now_ms) > timeout_ms / MAX_SLOWDOWN
            )
        if is_full:
            self.queue.extend_overload(key, timeout_ms, now_ms)
        return is_full

    def has_long_backlog(self, key: FlowKey, timeout_ms: float) -> bool:
        """Return False if the flow is not overloaded, and drains within `timeout_ms` even if each
        batch of it takes a task's whole time to live.
        """
        backlog_ms = self._get_backlog_ms(key)
        if backlog_ms and self.queue.get_missed_timeout_ms(key):
            return True
        limit_ms = self._get_cost_limit_ms()
        if not key.is_bulk and self.delays.load < 1 / 2:
            # An idle gateway's window is merely untested. Bulk items can wait unbound instead.
            limit_ms = max(limit_ms, 2 * (self.window.initial_size_ms - TASK_OVERHEAD_MS))
        return backlog_ms > timeout_ms / MIN_TTL_MS * limit_ms

    def add_request(self, request: Request, now_ms: float) -> None:
        """Queue `request` in place of any other with its key."""
        self.remove_requests([request.key])
        if manifest := self._epoch.manifests.get(request.model_id):
            request.arrival_time_ms = self._arrival_time_ms = now_ms
            request.is_active, request.is_demoted = True, False
            slowdown = self._loads.get_pool_slowdown(request.model_id)
            request.set_cost(manifest, slowdown, self._epoch.policy.rules_version)
            self.requests[request.key] = request
            self._count_size(request, 1)
            self.queue.push_request(request)
            flow = self.queue.flows[key := get_flow_key(request)]
            limit_ms = max(self._get_cost_limit_ms(), TASK_OVERHEAD_MS)
            is_long = flow.cost_ms - request.cost_ms > limit_ms
            if not request.is_bulk and (is_long or flow.batch_share > 1):
                self.queue.demote_flow(key)
                self._backlogs.record_demotion(key, now_ms)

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

        Flows without a backlog need not wait for the window. A backlog always has one batch. A
        large one has batches of its own, and a small one shares theirs: journal/shared-pool.md.
        """
        flows = self.queue.flows
        # The batches' overhead alone then overloads the network, so they run one at a time.
        is_serial = self.delays.load > 1 and self.window.is_minimal()
        if not flows or (is_serial and not all(plan.is_deferred for plan in self.plans)):
            return None
        extra_count = sum([plan.is_beyond_window for plan in self.plans])
        # The pacing of a shared window keeps its size in flight on average, and so more at times.
        size_ms = self.window.size_ms * (1.5 if self._is_backlog_paced() else 1)
        free_ms = size_ms - self.window.running_cost_ms - TASK_OVERHEAD_MS
        limit_ms = self._get_cost_limit_ms()
        if is_separate := self._backlogs.is_pool_shared() and not self._is_backlog_paced():
            limit_ms = min(limit_ms, max(size_ms / 2, FULL_BATCH_COST_MS))
        is_open = free_ms >= min(limit_ms, FULL_BATCH_COST_MS) / 2 or extra_count == len(self.plans)
        if not is_open and extra_count >= PIPELINE_DEPTH:
            return None
        if is_separate:
            sparse_flows = self._update_sparse_flows(now_ms)
            if plan := self._plan_separate_batch(sparse_flows, usable_model_ids, now_ms):
                return plan
            flows = {key: flow for key, flow in flows.items() if key not in sparse_flows}
        limit_ms = min(limit_ms, max(free_ms, limit_ms / 2)) * is_open
        limits_ms = {
            model_id: min(limit_ms, self._compute_paced_cost_ms(model_id, now_ms))
            for model_id in usable_model_ids
            if self._is_due(flows, model_id, limit_ms, now_ms)
        }
        if not limits_ms:
            return None
        sparse_flows = {} if is_separate else self._update_sparse_flows(now_ms)
        keys = [key for key in (flows if is_open else sparse_flows) if key.model_id in limits_ms]
        if not keys:
            return None
        model_id = self.queue.find_next_request(keys).model_id
        # A tenant's backlog has the same share, so this leaves room for all of these flows.
        min_ms = 2 * sum([flows[key].cost_ms for key in sparse_flows if key.model_id == model_id])
        limit_ms = min(max(limits_ms[model_id], min_ms), self._compute_max_cost_ms(model_id))
        requests = self.queue.take_requests(model_id, limit_ms, is_strict=not is_open, keys=flows)
        return self._start_batch(requests, now_ms, is_beyond_window=not is_open)

    def _plan_separate_batch(
        self, flows: Mapping[FlowKey, Flow], usable_model_ids: set[bytes], now_ms: float
    ) -> BatchPlan | None:
        """Take the requests of `flows`, whose small tasks then overtake the backlog's."""
        model_ids = {
            model_id
            for model_id in usable_model_ids
            if self._is_due(flows, model_id, math.inf, now_ms, is_separate=True)
        }
        if not model_ids:
            return None
        keys = [key for key in flows if key.model_id in model_ids]
        model_id = self.queue.find_next_request(keys).model_id
        requests = self.queue.take_requests(
            model_id, self._compute_max_cost_ms(model_id), keys=keys
        )
        return self._start_batch(requests, now_ms, is_beyond_window=True, is_separate=True)

    def _update_sparse_flows(self, now_ms: float) -> dict[FlowKey, Flow]:
        """Record which queued flows have a backlog, and return the others."""
        flows = self.queue.flows
        self._backlogs.record_queued_flows(flows, now_ms)
        sparse_flows = {key: flow for key, flow in flows.items() if self._is_sparse(key, now_ms)}
        self._backlogs.record_sparse_flows(sparse_flows, now_ms)
        return sparse_flows

    def _is_backlog_paced(self) -> bool:
        """Return whether a shared window is too small to give its backlog batches of its own."""
        return self._backlogs.is_pool_shared() and not self.window.has_separate_batches()

    def finish_batch(self, plan: BatchPlan, now_ms: float) -> None:
        """Adjust the window, and queue anew the requests that have no outcome."""
        # A stall of the log says nothing about the capacity.
        if not plan.has_stalled:
            update_window = self._limit_window if plan.is_separate else self._adjust_window
            update_window(plan, now_ms)
        self.window.running_cost_ms -= plan.cost_ms + TASK_OVERHEAD_MS
        self.plans.remove(plan)
        if not (plan.is_deferred or all(request.is_active for request in plan.requests)):
            self.duration.add_sample(cost_ms=plan.cost_ms, duration_ms=now_ms - plan.start_time_ms)
        for request in plan.requests:
            if request.is_active:
                self.queue.push_request(request)

    def _limit_window(self, plan: BatchPlan, now_ms: float) -> None:
        """A separate batch has overtaken the backlog, so it shows only how much that delays it."""
        model_id = plan.delays.model_id
        # Another model's tasks may have long steps, which no window shortens.
        others = [item for item in self.plans if item.delays.model_id != model_id]
        excess_ms = self.delays.measure_shared_excess_ms(
            plan.delays, max_task_ms=max([item.task_ms for item in (plan, *others)])
        )
        self.window.limit_size(excess_ms=excess_ms, duration_ms=now_ms - plan.start_time_ms)

    def _adjust_window(self, plan: BatchPlan, now_ms: float) -> None:
        window, duration_ms = self.window, now_ms - plan.start_time_ms
        is_pool_shared = self._backlogs.is_pool_shared()
        excess_ms = self.delays.record_batch(
            plan.delays,
            max_task_ms=self.compute_max_task_ms(),
            is_pool_shared=is_pool_shared,
            is_minimal=window.is_minimal(),
        )
        if not ("settle" in plan.delays.delays_ms or plan.is_deferred):
            excess_ms = max(excess_ms, self._measure_lateness_ms(plan, now_ms))
        has_backlog = any(key.is_backlog() for key in self.queue.flows)
        if has_backlog:
            excess_ms -= self._compute_extra_delay_ms(duration_ms - excess_ms)
        window.add_sample(
            plan.cost_ms + TASK_OVERHEAD_MS,
            start_size_ms=plan.start_size_ms,
            peak_cost_ms=plan.peak_cost_ms,
            mean_cost_ms=window.running_cost_ms / len(self.plans),
            duration_ms=duration_ms,
            excess_ms=excess_ms,
            has_backlog=has_backlog,
            is_pool_shared=is_pool_shared,
            now_ms=now_ms,
        )

    def _compute_extra_delay_ms(self, target_duration_ms: float) -> float:
        """Return by how much the target rises for a gateway that falls behind.

        With equal targets, the gateway that came first or has the quickest host would keep the
        pool. And below a pipeline of full batches, a smaller window only costs efficiency, while
        interactive requests might as well wait in the network as in this queue.
        """
        # A burst waits as long, but has arrived at once, and is no lasting shortfall.
        flows = [flow for key, flow in self.queue.flows.items() if key.is_demoted]
        wait_ms = max([flow.measure_arrival_range_ms() for flow in flows], default=0.0)
        wait_ms = min(wait_ms, 2 * TARGET_DELAY_MS)
        missing_share = max(1 - self.window.size_ms / PIPELINE_DEPTH / FULL_BATCH_COST_MS, 0.0)
        if self._is_backlog_paced():
            return missing_share * SHARED_TARGET_DELAY_MS * (1 + wait_ms / TARGET_DELAY_MS)
        if self._backlogs.is_pool_shared():  # The other requests overtake this batch.
            return 2 * SHARED_TARGET_DELAY_MS
        extra_ms: float = target_duration_ms * min(max(self.rate_ratio, 1) ** (1 / 3) - 1, 1 / 2)
        return extra_ms + missing_share * wait_ms

    def _measure_lateness_ms(self, plan: BatchPlan, now_ms: float) -> float:
        """Return a lower bound on the batch's excess delay, which needs no finished stage."""
        hop_ms = plan.task_ms + self.delays.round_trip_ms
        return now_ms - plan.start_time_ms - TARGET_DELAY_MS - 2 * SEGMENT_COUNT * hop_ms

    def _get_backlog_ms(self, key: FlowKey) -> float:
        flow = self.queue.flows.get(key._replace(is_demoted=not key.is_bulk))
        return flow.cost_ms if flow else 0.0

    def _get_cost_limit_ms(self) -> float:
        """The batches in transit share the window.

        One large batch would idle the nodes and links during its other stages, and then queue.
        """
        window = self.window
        depth = max(PIPELINE_DEPTH / window.gateway_count, self.count_overlapping_batches())
        min_ms = TASK_OVERHEAD_MS * min(PIPELINE_DEPTH / window.gateway_count, 1)
        return max(window.size_ms / depth - TASK_OVERHEAD_MS, min_ms)

    def _get_span(self, model_id: bytes) -> int:
        return len(self._epoch.policy.list_committee_segments(model_id)[0])

    def _compute_max_cost_ms(self, model_id: bytes) -> float:
        """Return the cost at which a task takes 250 ms, so that a batch takes about 2.5 s.

        A later deadline allows no more, since a longer task would delay others at its nodes.
        """
        task_count = SEGMENT_COUNT + MAX_SLOWDOWN
        return DEFAULT_DEADLINE_MS / MAX_SLOWDOWN / task_count / self._get_span(model_id)

    def _get_interval_ms(self) -> float:
        return _BATCH_INTERVAL_MS * math.sqrt(len(self._epoch.policy.gateways))

    def _compute_paced_cost_ms(self, model_id: bytes, now_ms: float) -> float:
        """Return the cost that a shared window's rate allows since the model's latest batch."""
        if not self._is_backlog_paced():
            return math.inf
        waited_ms = now_ms - self._start_times_ms.get((model_id, False), -math.inf)
        return max(self.window.estimate_capacity_ms(waited_ms) - TASK_OVERHEAD_MS, 0.0)

    def _is_due(
        self,
        flows: Mapping[FlowKey, Flow],
        model_id: bytes,
        limit_ms: float,
        now_ms: float,
        *,
        is_separate: bool = False,
    ) -> bool:
        """A batch costs about 200 signatures whatever its size, so a partial one waits for more.

        It waits longer while work queues, the more so the smaller it is. On an idle gateway, the
        few callers may all be waiting for their answers, so it waits only in proportion to the
        previous batch. `limit_ms` is the cost that the window allows.
        """
        flows = {key: flow for key, flow in flows.items() if key.model_id == model_id}
        if not flows:
            return False
        cost_ms = sum([flow.cost_ms for flow in flows.values()])
        backlog_ms = sum([flow.cost_ms for key, flow in flows.items() if key.is_backlog()])
        share = sum([flow.batch_share for flow in flows.values()])
        if self._is_backlog_paced():  # The larger batches of bulk items take too long.
            share = max(share, sum([len(flow.entries) for flow in flows.values()]) / MAX_BATCH_SIZE)
        full_ms = min(cost_ms / share, self._compute_max_cost_ms(model_id))
        waited_ms = now_ms - self._start_times_ms.get((model_id, is_separate), -math.inf)
        interval_ms = self._get_interval_ms()
        loaded_ms = self._compute_loaded_interval_ms(model_id, is_separate=is_separate)
        paced_ms = self._compute_paced_cost_ms(model_id, now_ms)
        if paced_ms < min(backlog_ms, full_ms, limit_ms or math.inf):
            # The backlog's part grows with the wait, which only the other requests can end.
            if backlog_ms == cost_ms:
                return False
            limit_ms, loaded_ms = min(limit_ms, paced_ms), max(loaded_ms, 0.8 * TARGET_DELAY_MS)
        elif limit_ms >= FULL_BATCH_COST_MS and cost_ms >= full_ms:
            return True
        elif cost_ms >= limit_ms > 2 * TASK_OVERHEAD_MS:
            # It cannot grow, and waits only so that the batches in transit are evenly spaced.
            return waited_ms >= interval_ms * (1 - 1 / self.count_overlapping_batches())
        cost_ms = min(cost_ms, limit_ms)
        free_share = max(1 - cost_ms / full_ms, 0)
        interval_ms *= (1 + free_share) / 2
        if not self.plans:
            network_count = (self._last_request_count - 1) * self.window.gateway_count
            interval_ms *= min(network_count * TASK_OVERHEAD_MS / FULL_BATCH_COST_MS, 1.0)
        # A batch that costs more than FULL_BATCH_COST_MS saves the nodes nothing by growing, but
        # still relieves the log.
        log_ms = min(loaded_ms, self.delays.draw_delay_ms) * free_share
        return waited_ms >= max(interval_ms, loaded_ms * (1 - cost_ms / FULL_BATCH_COST_MS), log_ms)

    def _compute_loaded_interval_ms(self, model_id: bytes, *, is_separate: bool) -> float:
        """Return the interval between the smallest batches.

        The load is known only when a batch ends. As in Nagle's algorithm, the number of running
        batches shows congestion sooner.
        """
        plans = [plan for plan in self.plans if plan.delays.model_id == model_id]
        running_count = sum([plan.is_separate == is_separate for plan in plans])
        factor = 2 * running_count / self.count_overlapping_batches() - 1
        if not is_separate:
            factor = max(factor, min(2 * self.delays.load**2, 1) * _MAX_INTERVAL_FACTOR)
        elif running_count < len(plans):
            return max(_SEPARATE_INTERVAL_MS, running_count * self._get_interval_ms())
        return min(factor * self._get_interval_ms(), 2 * TARGET_DELAY_MS)

    def _is_sparse(self, key: FlowKey, now_ms: float) -> bool:
        """Return whether the flow has no backlog, or only a few requests follow its burst."""
        if not self._backlogs.has_backlog(key):
            return True
        if key.is_backlog() or self.queue.get_missed_timeout_ms(key):
            return False
        flow = self.queue.flows[key]
        waited_ms = now_ms - flow.entries[0][-1].arrival_time_ms
        max_cost_ms = self.window.estimate_capacity_ms(waited_ms) / MAX_SLOWDOWN
        # With two more requests, so that a gap in a steady flow of costly ones does not count.
        cost_ms = flow.cost_ms * (1 + 2 / len(flow.entries))
        return cost_ms < max_cost_ms and waited_ms >= self._get_interval_ms()

    def _start_batch(
        self,
        requests: list[Request],
        now_ms: float,
        *,
        is_beyond_window: bool,
        is_separate: bool = False,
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
            is_separate=is_separate,
            start_time_ms=now_ms,
            start_size_ms=self.window.size_ms,
            delays=BatchDelays(model_id, span * cost_ms),
        )
        self.plans.append(plan)
        self.window.running_cost_ms += plan.cost_ms + TASK_OVERHEAD_MS
        for item in self.plans:
            item.peak_cost_ms = max(item.peak_cost_ms, self.window.running_cost_ms)
        self._start_times_ms[model_id, is_separate] = now_ms
        self._last_request_count = len(requests)
        return plan

    def _count_size(self, request: Request, sign: int) -> None:
        size_bytes = sign * (len(request.text) + _REQUEST_SIZE_BYTES)
        self._tenant_sizes_bytes[request.tenant_id, request.is_bulk] += size_bytes
        self._size_bytes += size_bytes
