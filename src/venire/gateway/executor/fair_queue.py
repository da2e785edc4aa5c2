"""Fair queueing of requests by tenant and cost."""

from bisect import bisect_left, insort
from collections.abc import Container
from dataclasses import dataclass, field
from typing import NamedTuple

from venire.gateway.executor.latency import MAX_SLOWDOWN, MIN_TTL_MS
from venire.gateway.executor.request import UNBOUND_TIME_SHARE, Request


class FlowKey(NamedTuple):
    tenant_id: bytes
    model_id: bytes
    is_bulk: bool


def get_flow_key(request: Request) -> FlowKey:
    return FlowKey(request.tenant_id, request.model_id, request.is_bulk)


def _get_sort_key(request: Request) -> tuple[int, bool, bytes]:
    return request.deadline_ms, request.is_behind_backlog, request.key


@dataclass(slots=True)
class Flow:
    """Requests in order of deadline. Those of one call share a deadline, and so are adjacent."""

    entries: list[tuple[int, bool, bytes, Request]] = field(default_factory=list)
    cost_ms: float = 0.0
    served_deadline_ms: int = 0


class FairQueue:
    def __init__(self) -> None:
        self.flows: dict[FlowKey, Flow] = {}  # None is empty.
        self.cost_ms = 0.0
        # By flow: the longest timeout that it has missed, and when its overload ends.
        self._overloads: dict[FlowKey, tuple[float, float]] = {}
        # By each tenant that has a flow: the cost served so far. The least is served next.
        self._virtual_times_ms: dict[bytes, float] = {}

    def is_overloaded(self, key: FlowKey) -> bool:
        return key in self._overloads

    def has_model(self, model_ids: Container[bytes]) -> bool:
        return any(key.model_id in model_ids for key in self.flows)

    def list_excess_requests(
        self, *, duration_ms: float, log_time_ms: float, now_ms: float
    ) -> list[Request]:
        """Return the requests that have waited too long. `duration_ms` is that of a batch.

        A request may wait until a batch could no longer finish it. Each next one would wait as
        long, so as in CoDel the limit then falls, until a whole MIN_TTL_MS passes within it.
        Requests with longer timeouts stay, and so does the rest of a call that has started.
        """
        excess: list[Request] = []
        for key, flow in self.flows.items():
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
            times_ms.setdefault(key.tenant_id, min(times_ms.values(), default=0.0))
        insort(flow.entries, (*_get_sort_key(request), request))
        flow.cost_ms += request.cost_ms
        self.cost_ms += request.cost_ms

    def discard_request(self, request: Request) -> None:
        if not self.flows or (flow := self.flows.get(key := get_flow_key(request))) is None:
            return
        index = bisect_left(flow.entries, _get_sort_key(request))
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
        return [request for _, _, _, request in flow.entries]

    def take_requests(
        self, cost_limit_ms: float, model_ids: Container[bytes], *, min_count: int = 1
    ) -> list[Request]:
        """Remove `min_count` requests for one of `model_ids`, and more up to `cost_limit_ms`."""
        times_ms = self._virtual_times_ms
        keys = [key for key in self.flows if key.model_id in model_ids]
        keys.sort(
            key=lambda key: (times_ms[key.tenant_id], key.is_bulk, self.flows[key].entries[0][0])
        )
        requests: list[Request] = []
        for key in keys:
            while key.model_id == keys[0].model_id and (flow := self.flows.get(key)):
                request = flow.entries[0][-1]
                if request.cost_ms > cost_limit_ms and len(requests) >= min_count:
                    break
                cost_limit_ms -= request.cost_ms
                times_ms[key.tenant_id] += request.cost_ms
                flow.served_deadline_ms = request.deadline_ms
                self.discard_request(request)
                requests.append(request)
        return requests
