"""Fair queueing of requests by tenant and cost."""

import heapq
from collections.abc import Iterable
from dataclasses import dataclass, field
from itertools import count

from venire.gateway.executor.request import Request


@dataclass(slots=True)
class _Flow:
    """One tenant's requests: bulk last, and otherwise earliest deadline first."""

    # The cost served so far. The flow with the least is served next.
    virtual_time: float
    # Removal is lazy, so the heap also holds entries that are no longer queued.
    heap: list[tuple[bool, int, int, Request]] = field(default_factory=list)
    request_count: int = 0
    cost_ms: float = 0.0
    bulk_cost_ms: float = 0.0


class FairQueue:
    def __init__(self) -> None:
        self._flows: dict[bytes, _Flow] = {}
        # In order of insertion, each with the sequence number of its valid heap entry.
        self._requests: dict[Request, int] = {}
        self._sequence = count()
        self._virtual_time = 0.0
        self.cost_ms = 0.0

    def __len__(self) -> int:
        return len(self._requests)

    def get_first_arrival_ms(self) -> float:
        """The queue must not be empty."""
        return next(iter(self._requests)).arrival_time_ms

    def get_tenant_cost_ms(self, tenant_id: bytes, *, includes_bulk: bool) -> float:
        flow = self._flows.get(tenant_id)
        if flow is None:
            return 0.0
        if includes_bulk:
            return flow.cost_ms
        return 0.0 if self._peek_flow(flow).is_bulk else flow.cost_ms - flow.bulk_cost_ms

    def count_other_tenants(self, tenant_id: bytes) -> int:
        return len(self._flows) - (tenant_id in self._flows)

    def push(self, request: Request) -> None:
        flow = self._flows.get(request.tenant_id)
        if flow is None:
            flow = self._flows[request.tenant_id] = _Flow(self._virtual_time)
        self._requests[request] = sequence = next(self._sequence)
        heapq.heappush(flow.heap, (request.is_bulk, request.deadline_ms, sequence, request))
        self._add_cost(flow, request, 1)

    def discard(self, request: Request) -> None:
        if self._requests.pop(request, None) is None:
            return
        flow = self._flows[request.tenant_id]
        self._add_cost(flow, request, -1)
        if not flow.request_count:
            del self._flows[request.tenant_id]
            self.cost_ms = self.cost_ms if self._flows else 0.0
        elif len(flow.heap) > 2 * flow.request_count:
            flow.heap = sorted(item for item in flow.heap if self._is_queued(item[3], item[2]))

    def take_tenant_requests(self, tenant_id: bytes) -> list[Request]:
        entries = sorted(self._flows[tenant_id].heap)
        requests = [item[3] for item in entries if self._is_queued(item[3], item[2])]
        for request in requests:
            self.discard(request)
        return requests

    def iterate_requests(self) -> Iterable[Request]:
        """Yield the requests in fair order. Each is removed when the caller asks for the next."""
        flows = [
            (flow.virtual_time, index, flow) for index, flow in enumerate(self._flows.values())
        ]
        heapq.heapify(flows)
        while flows:
            self._virtual_time, index, flow = flows[0]
            yield (request := self._peek_flow(flow))
            heapq.heappop(flow.heap)
            self.discard(request)
            flow.virtual_time += request.cost_ms
            if flow.request_count:
                heapq.heapreplace(flows, (flow.virtual_time, index, flow))
            else:
                heapq.heappop(flows)

    def _is_queued(self, request: Request, sequence: int) -> bool:
        return self._requests.get(request) == sequence

    def _peek_flow(self, flow: _Flow) -> Request:
        while not self._is_queued(flow.heap[0][3], flow.heap[0][2]):
            heapq.heappop(flow.heap)
        return flow.heap[0][3]

    def _add_cost(self, flow: _Flow, request: Request, sign: int) -> None:
        cost_ms = sign * request.cost_ms
        flow.request_count += sign
        flow.cost_ms += cost_ms
        flow.bulk_cost_ms += cost_ms * request.is_bulk
        self.cost_ms += cost_ms
