"""Weighted fair queueing of requests by their cost."""

import heapq
from bisect import bisect_left, insort
from collections import Counter
from collections.abc import Iterable
from dataclasses import dataclass, field
from typing import Final, NamedTuple

from venire.gateway.executor.latency import MAX_SLOWDOWN, MIN_TTL_MS
from venire.gateway.executor.request import UNBOUND_TIME_SHARE, Request

# A tenant's interactive requests get this many times the share of its bulk requests.
_INTERACTIVE_WEIGHT: Final = 8


class FlowKey(NamedTuple):
    tenant_id: bytes
    model_id: bytes
    is_bulk: bool
    is_demoted: bool = False

    def is_backlog(self) -> bool:
        return self.is_bulk or self.is_demoted


def get_flow_key(request: Request) -> FlowKey:
    return FlowKey(request.tenant_id, request.model_id, request.is_bulk, request.is_demoted)


def _get_sort_key(request: Request) -> tuple[int, bool, int]:
    return request.deadline_ms, request.is_behind_backlog, request.sequence_number


@dataclass(slots=True)
class Flow:
    """Requests in order of deadline. Those of one call share a deadline, and so are adjacent."""

    entries: list[tuple[int, bool, int, Request]] = field(default_factory=list)
    cost_ms: float = 0.0
    batch_share: float = 0.0
    served_deadline_ms: int = 0

    def measure_arrival_range_ms(self) -> float:
        """Return the time between the arrivals of the first and the last request."""
        return abs(self.entries[-1][-1].arrival_time_ms - self.entries[0][-1].arrival_time_ms)

    def count_request(self, request: Request, sign: int) -> None:
        self.cost_ms += sign * request.cost_ms
        self.batch_share += sign * request.batch_share


class FairQueue:
    """Tenants share equally, and so do the flows of one tenant's interactive or bulk requests."""

    def __init__(self) -> None:
        self.flows: dict[FlowKey, Flow] = {}  # None is empty.
        # By flow, not demoted: the longest timeout that it has missed, and when its overload ends.
        self._overloads: dict[FlowKey, tuple[float, float]] = {}
        # The weighted cost up to which each flow is served, and at which a new one starts. A flow
        # keeps its time while it is ahead, so that it gains nothing by running empty.
        self._virtual_times_ms: dict[FlowKey, float] = {}
        self._start_time_ms = 0.0

    def get_missed_timeout_ms(self, key: FlowKey) -> float:
        """Return 0 unless the flow is overloaded."""
        return self._overloads.get(key, (0.0,))[0]

    def measure_backlog_wait_ms(self, key: FlowKey, now_ms: float) -> float:
        """Return how long the next request of the flow's backlog has waited. It must have one."""
        return now_ms - self.flows[key._replace(is_demoted=True)].entries[0][-1].arrival_time_ms

    def extend_overload(self, key: FlowKey, timeout_ms: float, now_ms: float) -> None:
        """Start an overload with `timeout_ms`, unless the flow has one."""
        self._overloads[key] = self.get_missed_timeout_ms(key) or timeout_ms, now_ms + MIN_TTL_MS

    def list_excess_requests(
        self, *, duration_ms: float, log_time_ms: float, now_ms: float
    ) -> list[Request]:
        """Return the requests that have waited too long. `duration_ms` is that of a batch.

        A request may wait until a batch could no longer finish it. Each next one would wait as
        long, so as in CoDel the limit then falls, until a whole MIN_TTL_MS passes within it.
        Requests with longer timeouts stay, and so does the rest of a call that has started.
        """
        excess: list[Request] = []
        for flow_key, flow in self.flows.items():
            key = flow_key._replace(is_demoted=False)
            missed_timeout_ms, _ = self._overloads.get(key, (0.0, 0.0))
            for deadline_ms, _, _, request in flow.entries:
                waited_ms = now_ms - request.arrival_time_ms
                timeout_ms = waited_ms + deadline_ms - log_time_ms
                if waited_ms > max(UNBOUND_TIME_SHARE * timeout_ms - duration_ms, timeout_ms / 2):
                    missed_timeout_ms = max(missed_timeout_ms, timeout_ms)
                elif timeout_ms > 2 * missed_timeout_ms or waited_ms < timeout_ms / MAX_SLOWDOWN:
                    break
                self._overloads[key] = missed_timeout_ms, now_ms + MIN_TTL_MS
                excess += [request] * (deadline_ms != flow.served_deadline_ms)
        self._overloads = {key: item for key, item in self._overloads.items() if item[1] > now_ms}
        return excess

    def push_request(self, request: Request) -> None:
        key = get_flow_key(request)
        if (flow := self.flows.get(key)) is None:
            flow = self.flows[key] = Flow()
            times_ms = self._virtual_times_ms
            times_ms[key] = max(times_ms.get(key, 0.0), self._start_time_ms)
        insort(flow.entries, (*_get_sort_key(request), request))
        flow.count_request(request, 1)

    def discard_request(self, request: Request) -> None:
        if not self.flows or (flow := self.flows.get(key := get_flow_key(request))) is None:
            return
        index = bisect_left(flow.entries, _get_sort_key(request))
        if index < len(flow.entries) and flow.entries[index][-1] is request:
            del flow.entries[index]
            flow.count_request(request, -1)
            if not flow.entries:
                del self.flows[key]

    def demote_flow(self, key: FlowKey) -> None:
        """Move the flow's requests to its backlog, so that later ones need not wait for them."""
        for _, _, _, request in self.flows.pop(key).entries:
            request.is_demoted = True
            self.push_request(request)

    def find_next_request(self, keys: Iterable[FlowKey]) -> Request:
        """Return the request that is served first among the flows with `keys`."""
        return self.flows[min(self._list_ranks(keys))[-2]].entries[0][-1]

    def take_requests(
        self,
        model_id: bytes,
        cost_limit_ms: float,
        *,
        is_strict: bool = False,
        keys: Iterable[FlowKey] | None = None,
    ) -> list[Request]:
        """Remove a batch: one request, and more up to `cost_limit_ms` and the protocol's limits.

        Unless `is_strict`, the last one may exceed the cost limit. A request that costs more than
        a small limit would otherwise wait for as long as cheaper ones keep arriving. `keys`
        restricts the flows.
        """
        ranks = self._list_ranks([key for key in keys or self.flows if key.model_id == model_id])
        heapq.heapify(ranks)
        requests: list[Request] = []
        counts: Counter[FlowKey] = Counter()
        free_share, times_ms = 1.0, self._virtual_times_ms
        while ranks:
            time_ms, _, key, factor = heapq.heappop(ranks)
            flow = self.flows[key]
            request = flow.entries[counts[key]][-1]
            is_over_limit = request.cost_ms > cost_limit_ms if is_strict else cost_limit_ms <= 0
            if requests and (is_over_limit or request.batch_share > free_share):
                continue
            requests.append(request)
            cost_limit_ms -= request.cost_ms
            free_share -= request.batch_share
            flow.count_request(request, -1)
            flow.served_deadline_ms, times_ms[key] = request.deadline_ms, time_ms
            counts[key] += 1
            if counts[key] < len(flow.entries):
                deadline_ms, _, _, request = flow.entries[counts[key]]
                heapq.heappush(
                    ranks, (time_ms + factor * request.cost_ms, deadline_ms, key, factor)
                )
        for key, count in counts.items():
            del self.flows[key].entries[:count]
            if not self.flows[key].entries:
                del self.flows[key]
        self._advance_start_time()
        return requests

    def _list_ranks(self, keys: Iterable[FlowKey]) -> list[tuple[float, int, FlowKey, int]]:
        """Return for each flow the virtual time after its first request, and that deadline.

        The last field is the factor by which a cost advances the flow's virtual time.
        """
        counts = Counter([(key.tenant_id, key.is_bulk) for key in self.flows])
        ranks = []
        for key in keys:
            factor = counts[key.tenant_id, key.is_bulk] * (
                _INTERACTIVE_WEIGHT if key.is_bulk else 1
            )
            deadline_ms, _, _, request = self.flows[key].entries[0]
            time_ms = self._virtual_times_ms[key] + factor * request.cost_ms
            ranks.append((time_ms, deadline_ms, key, factor))
        return ranks

    def _advance_start_time(self) -> None:
        times_ms = self._virtual_times_ms
        start_ms = min(map(times_ms.__getitem__, self.flows), default=max(times_ms.values()))
        self._start_time_ms = start_ms
        self._virtual_times_ms = {
            key: time_ms
            for key, time_ms in times_ms.items()
            if time_ms > start_ms or key in self.flows
        }
