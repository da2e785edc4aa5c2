"""Decides whether a request can finish by its deadline, and in which lane it waits."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Final

from venire.gateway.executor.congestion import CongestionWindow
from venire.gateway.executor.lane import Lane
from venire.gateway.executor.latency import MAX_SLOWDOWN
from venire.gateway.executor.request import TASK_OVERHEAD_MS, Request, estimate_cost_ms
from venire.protocol.manifest import ModelManifest

# A long queue absorbs a burst. Once a tenant overflows it, the overload is sustained, and a queue
# longer than this would only add latency and delay the recovery, as in CoDel.
# The longer time is also how long a tenant counts as active in a lane.
_BURST_WAIT_MS: Final = 3_000
_OVERLOAD_WAIT_MS: Final = 1_000
_DECAY_TIME_MS: Final = _OVERLOAD_WAIT_MS / 4
# A tenant may hold as many bytes as remain free, so that one alone takes half.
_MAX_SIZE_BYTES: Final = 128 * 1024 * 1024
# The memory of a request besides its text, here and in each replica's ledger.
_REQUEST_SIZE_BYTES: Final = 2048


@dataclass(slots=True)
class _RecentCost:
    """A sum of costs that decays exponentially."""

    cost_ms: float = 0.0
    time_ms: float = 0.0

    def add_cost(self, cost_ms: float, now_ms: float) -> None:
        decay = math.exp(min(self.time_ms - now_ms, 0) / _DECAY_TIME_MS)
        self.cost_ms, self.time_ms = self.cost_ms * decay + cost_ms, now_ms


@dataclass(slots=True)
class _Tenant:
    # The memory of its open requests, and the cost and count of the interactive ones.
    size_bytes: int = 0
    cost_ms: float = 0.0
    request_count: int = 0
    # Its interactive requests, admitted or not.
    offered: _RecentCost = field(default_factory=_RecentCost)
    # The part of its deadline in which that cost must be served, at the measured throughput.
    deadline_share: float = 1 / 4
    backlog_time_ms: float = -math.inf
    rejection_time_ms: float = -math.inf

    def record_outcome(self, cost_ms: float, *, latency_ms: float, remaining_ms: float) -> None:
        """Steer `deadline_share` so that a ninth of the requests use 4/5 of their time."""
        weight = cost_ms / max(self.cost_ms, cost_ms)
        if latency_ms > 4 * remaining_ms:
            self.deadline_share = max(self.deadline_share * math.exp(-weight), 1 / 16)
        else:
            weight /= 2 if latency_ms < remaining_ms else 8
            self.deadline_share = min(self.deadline_share * math.exp(weight), 1 / 2)

    def compute_safety_factor(self) -> float:
        """Return by how much to overestimate a batch's duration: up to 2 after missed deadlines."""
        return math.pow(self.deadline_share, -1 / 4) if self.is_overloaded() else 1.0

    def is_overloaded(self) -> bool:
        return self.offered.time_ms - self.rejection_time_ms < _OVERLOAD_WAIT_MS


class Admission:
    def __init__(self, window: CongestionWindow) -> None:
        self._window = window
        self._manifests: Mapping[bytes, ModelManifest] = {}
        self._tenants: dict[bytes, _Tenant] = defaultdict(_Tenant)
        self._size_bytes = 0
        # The requests without an outcome, by key, and the lanes by model ID and `is_background`.
        self.requests: dict[bytes, Request] = {}
        self.lanes: dict[tuple[bytes, bool], Lane] = {}

    def set_models(self, manifests: Mapping[bytes, ModelManifest]) -> None:
        """Drop the requests of retired models, which the ledger refuses at their deadlines."""
        if manifests.keys() == self._manifests.keys():
            return
        self.remove_requests(
            [key for key, request in self.requests.items() if request.model_id not in manifests]
        )
        self._manifests = manifests
        self.lanes = {key: lane for key, lane in self.lanes.items() if lane.model_id in manifests}
        for model_id in manifests:
            foreground = self.lanes.setdefault((model_id, False), Lane(model_id, self._window))
            self.lanes.setdefault((model_id, True), Lane(model_id, self._window, foreground))

    def compute_retry_delay_ms(
        self,
        *,
        tenant_id: bytes,
        model_id: bytes,
        text_size_bytes: int,
        timeout_ms: float,
        is_bulk: bool,
        now_ms: float,
    ) -> float | None:
        """Return None to admit a request, or else how long its client should wait."""
        if model_id not in self._manifests or not self.requests:
            return None
        tenant = self._tenants[tenant_id]
        cost_ms = estimate_cost_ms(self._manifests[model_id], text_size_bytes)
        tenant.offered.add_cost(0.0, now_ms)
        lane = self._select_lane(tenant, model_id, is_bulk=is_bulk)
        own_cost_ms = lane.queue.get_tenant_cost_ms(tenant_id, includes_bulk=is_bulk)
        # The other tenants are served meanwhile, and those in the background refill their queues.
        other_cost_ms = (own_cost_ms + cost_ms) * lane.queue.count_other_tenants(tenant_id)
        if not lane.is_background:
            other_cost_ms = min(other_cost_ms, lane.queue.cost_ms - own_cost_ms)
        cost_ahead_ms = own_cost_ms + other_cost_ms
        batch_cost_ms = min(cost_ahead_ms, lane.get_cost_limit_ms(now_ms))
        wait_ms = lane.estimate_drain_ms(cost_ahead_ms - batch_cost_ms, now_ms)
        wait_ms += lane.estimate_pause_ms(now_ms)
        finish_ms = lane.estimate_finish_ms(max(batch_cost_ms, cost_ms), now_ms)
        # Half of the remaining time is a reserve for new tenants and for errors of the estimate.
        max_wait_ms = (timeout_ms - finish_ms * tenant.compute_safety_factor()) / 2
        if not is_bulk:
            limit_ms = _OVERLOAD_WAIT_MS if tenant.is_overloaded() else _BURST_WAIT_MS
            max_wait_ms = min(max_wait_ms, limit_ms)
            if tenant.cost_ms > 2 * TASK_OVERHEAD_MS and self._has_high_demand(tenant, lane):
                # Durations lag behind a surge, so it may only grow with the measured throughput.
                # Less work than a task's overhead would not finish sooner.
                drain_ms = lane.estimate_drain_ms(
                    tenant.cost_ms, now_ms, request_cost_ms=tenant.cost_ms / tenant.request_count
                )
                excess_ms = drain_ms - tenant.deadline_share * timeout_ms
                max_wait_ms = min(max_wait_ms, wait_ms - excess_ms)
        if tenant.size_bytes + self._size_bytes < _MAX_SIZE_BYTES and (
            wait_ms <= max_wait_ms
            # In these two cases the deadline is at fault, not the load.
            or cost_ahead_ms + sum(batch.cost_ms for batch in lane.batches) < TASK_OVERHEAD_MS
            or (timeout_ms < lane.min_duration_ms and not self._has_high_demand(tenant, lane))
        ):
            return None
        if not is_bulk:
            tenant.rejection_time_ms = now_ms
            tenant.offered.add_cost(cost_ms, now_ms)
        return max(wait_ms - max(max_wait_ms, 0), _OVERLOAD_WAIT_MS)

    def add_request(self, request: Request, now_ms: float) -> None:
        """Queue `request` in place of any other with its key."""
        self.remove_requests([request.key])
        tenant_id, model_id = request.tenant_id, request.model_id
        if model_id not in self._manifests:
            return
        request.arrival_time_ms, request.is_active = now_ms, True
        request.cost_ms = estimate_cost_ms(self._manifests[model_id], len(request.text))
        self.requests[request.key] = request
        tenant = self._tenants[tenant_id]
        self._count_request(request, 1)
        tenant.offered.add_cost(0.0 if request.is_bulk else request.cost_ms, now_ms)
        lane = self._select_lane(tenant, model_id, is_bulk=request.is_bulk)
        background = self.lanes[model_id, True]
        # A backlog is demoted, and sooner if it delays other tenants or the window is minimal.
        limit_ms = self._window.get_batch_cost_limit_ms()
        if tenant.size_bytes < self._size_bytes or self._window.is_minimal():
            limit_ms /= MAX_SLOWDOWN
        has_backlog = lane.queue.get_tenant_cost_ms(tenant_id, includes_bulk=False) > limit_ms
        lane.queue.push(request)
        if has_backlog:
            tenant.backlog_time_ms = now_ms
        if lane is background:
            return
        background.set_yield_time(tenant_id, None if has_backlog else now_ms + _BURST_WAIT_MS)
        if has_backlog:
            for backlog_request in lane.queue.take_tenant_requests(tenant_id):
                background.queue.push(backlog_request)

    def is_at_risk(self, request: Request, timeout_ms: float) -> bool:
        """Return whether the tenant's own load may make the added `request` miss its deadline.

        The estimates at the start of a surge can be wrong by an order of magnitude.
        """
        tenant = self._tenants[request.tenant_id]
        if request.is_bulk or request.key not in self.requests:
            return False
        lane = self._select_lane(tenant, request.model_id, is_bulk=False)
        drain_ms = lane.estimate_drain_ms(tenant.cost_ms, request.arrival_time_ms)
        return lane.is_background or (
            tenant.cost_ms - request.cost_ms > TASK_OVERHEAD_MS
            and (16 * drain_ms > timeout_ms or self._window.is_in_slow_start())
        )

    def finish_requests(
        self, request_keys: Iterable[bytes], *, log_time_ms: int, now_ms: float
    ) -> None:
        """Remove the requests that have an outcome. Most keys may be other gateways'."""
        own_keys = list(filter(self.requests.__contains__, request_keys))
        for request in map(self.requests.__getitem__, own_keys):
            if not request.is_bulk:
                self._tenants[request.tenant_id].record_outcome(
                    request.cost_ms,
                    latency_ms=now_ms - request.arrival_time_ms,
                    remaining_ms=request.deadline_ms - log_time_ms,
                )
        self.remove_requests(own_keys)

    def remove_requests(self, request_keys: Iterable[bytes]) -> None:
        for key in request_keys:
            if request := self.requests.pop(key, None):
                request.is_active = False
                for is_background in (False, True):
                    self.lanes[request.model_id, is_background].queue.discard(request)
                self._count_request(request, -1)

    def _count_request(self, request: Request, sign: int) -> None:
        tenant = self._tenants[request.tenant_id]
        size_bytes = sign * (len(request.text) + _REQUEST_SIZE_BYTES)
        tenant.cost_ms += sign * request.cost_ms * (not request.is_bulk)
        tenant.request_count += sign * (not request.is_bulk)
        tenant.size_bytes += size_bytes
        self._size_bytes += size_bytes

    def _has_high_demand(self, tenant: _Tenant, lane: Lane) -> bool:
        """Return whether the tenant offers over a quarter of what `lane` can serve."""
        service_ms = lane.estimate_drain_ms(tenant.offered.cost_ms, tenant.offered.time_ms)
        return service_ms > _DECAY_TIME_MS / 4

    def _select_lane(self, tenant: _Tenant, model_id: bytes, *, is_bulk: bool) -> Lane:
        """After a burst has ended, the tenant's new requests overtake its backlog."""
        background = self.lanes[model_id, True]
        backlog_age_ms = tenant.offered.time_ms - max(
            tenant.backlog_time_ms, tenant.rejection_time_ms
        )
        if is_bulk or (
            backlog_age_ms < _BURST_WAIT_MS and self._has_high_demand(tenant, background)
        ):
            return background
        return self.lanes[model_id, False]
