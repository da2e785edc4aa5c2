"""Fair queueing of requests by tenant and cost."""

from bisect import bisect_left, insort
from collections.abc import Container
from dataclasses import dataclass, field
from typing import NamedTuple

from venire.gateway.executor.request import UNBOUND_TIME_SHARE, Request


class FlowKey(NamedTuple):
    tenant_id: bytes
    model_id: bytes
    is_bulk: bool


def get_flow_key(request: Request) -> FlowKey:
    return FlowKey(request.tenant_id, request.model_id, request.is_bulk)


@dataclass(slots=True)
class Flow:
    """Requests in order of deadline. Those of one call share a deadline, and so are adjacent."""

    entries: list[tuple[int, bytes, Request]] = field(default_factory=list)
    cost_ms: float = 0.0
    served_deadline_ms: int = 0
    # The longest timeout of a request that has waited too long since the flow was last empty.
    missed_timeout_ms: float = 0.0

    def list_excess_requests(
        self, *, kept_cost_ms: float, required_ms: float, log_time_ms: float, now_ms: float
    ) -> list[Request]:
        """A request has waited too long if less than half its time and `required_ms` remains.

        Each next one would too. As in CoDel, the flow then keeps only its newest calls, and the
        one that has started, until it is empty. Requests with longer timeouts stay.
        """
        deadline_ms, _, oldest = self.entries[0]
        waited_ms = now_ms - oldest.arrival_time_ms
        timeout_ms = waited_ms + deadline_ms - log_time_ms
        if waited_ms > max(UNBOUND_TIME_SHARE * timeout_ms - required_ms, timeout_ms / 2):
            self.missed_timeout_ms = max(self.missed_timeout_ms, timeout_ms)
        if not self.missed_timeout_ms:
            return []
        index = bisect_left(self.entries, (log_time_ms + self.missed_timeout_ms + 1,))
        min_deadline_ms = log_time_ms + min(required_ms, self.missed_timeout_ms / 2)
        while index and self.entries[index - 1][0] > min_deadline_ms:
            deadline_ms, _, request = self.entries[index - 1]
            if kept_cost_ms <= 0 and deadline_ms < self.entries[index][0]:
                break
            index, kept_cost_ms = index - 1, kept_cost_ms - request.cost_ms
        entries = self.entries[:index]
        return [item for deadline_ms, _, item in entries if deadline_ms != self.served_deadline_ms]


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

    def take_requests(self, cost_limit_ms: float, model_ids: Container[bytes]) -> list[Request]:
        """Remove a request for one of `model_ids`, and more of its model up to `cost_limit_ms`."""
        times_ms = self._virtual_times_ms
        keys = [key for key in self.flows if key.model_id in model_ids]
        keys.sort(key=lambda key: (times_ms[key.tenant_id], key.is_bulk))
        requests: list[Request] = []
        for key in keys:
            flow = self.flows[key]
            while flow.entries and key.model_id == keys[0].model_id:
                request = flow.entries[0][-1]
                cost_limit_ms -= request.cost_ms
                if requests and cost_limit_ms < 0:
                    return requests
                times_ms[key.tenant_id] += request.cost_ms
                flow.served_deadline_ms = request.deadline_ms
                self.discard_request(request)
                requests.append(request)
        return requests
