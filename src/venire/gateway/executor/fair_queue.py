"""Fair queueing of requests by tenant and cost."""

from bisect import bisect_left, insort
from collections.abc import Container
from dataclasses import dataclass, field
from typing import NamedTuple

from venire.gateway.executor.request import Request


class FlowKey(NamedTuple):
    tenant_id: bytes
    model_id: bytes
    is_bulk: bool


def get_flow_key(request: Request) -> FlowKey:
    return FlowKey(request.tenant_id, request.model_id, request.is_bulk)


@dataclass(slots=True)
class Flow:
    """Requests in order of deadline. Those of one call share a deadline, and so are adjacent.

    The earliest is served first. Once that one is too late for a batch, each next one would be too,
    so the latest is served first until the flow is empty, as in adaptive LIFO.
    """

    entries: list[tuple[int, bytes, Request]] = field(default_factory=list)
    cost_ms: float = 0.0
    is_overloaded: bool = False
    served_deadline_ms: int = 0

    def peek_request(self) -> Request:
        """A call is finished before another starts, because a part of it may be useless."""
        if not self.is_overloaded:
            return self.entries[0][-1]
        index = bisect_left(self.entries, (self.served_deadline_ms,))
        if index < len(self.entries) and self.entries[index][0] == self.served_deadline_ms:
            return self.entries[index][-1]
        return self.entries[-1][-1]


class FairQueue:
    def __init__(self) -> None:
        self.flows: dict[FlowKey, Flow] = {}  # None is empty.
        self.cost_ms = 0.0
        # By each tenant that has a flow: the cost served so far. The least is served next.
        self._virtual_times_ms: dict[bytes, float] = {}

    def push_request(self, request: Request) -> None:
        key = get_flow_key(request)
        if (flow := self.flows.get(key)) is None:
            flow = self.flows[key] = Flow()
            times_ms = self._virtual_times_ms
            times_ms.setdefault(key.tenant_id, min(times_ms.values(), default=0.0))
        insort(flow.entries, (request.deadline_ms, request.key, request))
        flow.cost_ms += request.cost_ms
        self.cost_ms += request.cost_ms

    def discard_request(self, request: Request) -> None:
        if not self.flows or (flow := self.flows.get(key := get_flow_key(request))) is None:
            return
        index = bisect_left(flow.entries, (request.deadline_ms, request.key))
        if index < len(flow.entries) and flow.entries[index][-1] is request:
            del flow.entries[index]
            flow.cost_ms -= request.cost_ms
            self.cost_ms -= request.cost_ms
            if not flow.entries:
                self.take_flow(key)

    def take_flow(self, key: FlowKey) -> list[Request]:
        flow = self.flows.pop(key)
        self.cost_ms = self.cost_ms - flow.cost_ms if self.flows else 0.0
        if all(other.tenant_id != key.tenant_id for other in self.flows):
            del self._virtual_times_ms[key.tenant_id]
        return [request for _, _, request in flow.entries]

    def take_requests(
        self, cost_limit_ms: float, model_ids: Container[bytes], *, min_deadline_ms: float = 0
    ) -> list[Request]:
        """Remove a request for one of `model_ids`, and more of its model up to `cost_limit_ms`.

        A request whose deadline precedes `min_deadline_ms` is too late for a batch.
        """
        times_ms = self._virtual_times_ms
        keys = [key for key in self.flows if key.model_id in model_ids]
        keys.sort(key=lambda key: (times_ms[key.tenant_id], key.is_bulk))
        requests: list[Request] = []
        for key in keys:
            flow = self.flows[key]
            flow.is_overloaded |= flow.entries[0][0] < min_deadline_ms
            while flow.entries and key.model_id == keys[0].model_id:
                request = flow.peek_request()
                cost_limit_ms -= request.cost_ms
                if requests and cost_limit_ms < 0:
                    return requests
                times_ms[key.tenant_id] += request.cost_ms
                flow.served_deadline_ms = request.deadline_ms
                self.discard_request(request)
                requests.append(request)
        return requests
