"""An in-memory network whose nodes share a few cores and reply in virtual time."""

import heapq
from dataclasses import dataclass, field
from itertools import count

from tests.support.fakes import FakeEngine
from tests.support.network import TENANT_ID, InMemoryNetwork
from venire.gateway.executor.effects import AppendEntry
from venire.gateway.executor.fair_queue import get_flow_key
from venire.gateway.executor.request import TASK_OVERHEAD_MS, UNBOUND_TIME_SHARE, Request
from venire.node.execution import run_task, sign_result
from venire.protocol.entries import Settle

STEP_MS = 5


@dataclass(kw_only=True)
class Load:
    """Open-loop requests of one tenant, and their results."""

    requests_per_second: float
    tenant_id: bytes = TENANT_ID
    text: str = "text"
    deadline_ms: int = 10_000
    is_bulk: bool = False
    is_waiting: bool = True  # If so, a request is bound with its batch, and can be shed.
    latencies_ms: list = field(default_factory=list)  # Of the certified requests.
    refused_count: int = 0
    rejected_count: int = 0
    credit: float = 0.0


class TimedNetwork(InMemoryNetwork):
    def __init__(self, node_count=20, *, core_count=8, slowdown=1.0, **options):
        # A task takes this multiple of its reference cost.
        self.slowdown = slowdown
        # By public key: the time that a node's replies take besides its tasks.
        self.delays_ms = {}
        self._idle_times_ms = [0.0] * core_count
        self._replies, self._expiries = [], []
        self._sequence = count()
        self._last_result = (None, None)
        self._open_requests = {}
        self._unbound_requests = {}
        super().__init__(node_count=node_count, engine=FakeEngine(), **options)
        self.log.round_listeners.append(self._record_outcomes)

    def set_round_trip(self, nodes, round_trip_ms):
        for node in nodes:
            self.delays_ms[node.public_key] = round_trip_ms
            self.connect_node(node, round_trip_ms=round_trip_ms)

    def count_eligible_nodes(self):
        return self.executor.detector.count_eligible_nodes(self.keys.model_id)

    def compute_reply(self, node, task):
        if self._last_result[0] is not task:
            self._last_result = (task, run_task(self.engine, task))
        reply = sign_result(
            task, self._last_result[1], network_id=self.keys.network_id, secret_key=node.secret_key
        )
        text_size = 0 if task.segment_index else len(task.inputs[-1])
        request = Request(
            key=b"",
            salt=b"",
            input_commitment=b"",
            text=bytes(text_size),
            model_id=b"",
            deadline_ms=0,
        )
        request.set_cost(self.engine.model.manifest, 1.0)
        cost_ms = len(task.inputs) * request.cost_ms
        duration_ms = self.slowdown * (TASK_OVERHEAD_MS + task.segment_count * cost_ms)
        end_ms = max(self._idle_times_ms[0], self.now_ms) + duration_ms
        heapq.heapreplace(self._idle_times_ms, end_ms)
        end_ms += self.delays_ms.get(node.public_key, 0)
        heapq.heappush(self._replies, (end_ms, next(self._sequence), node.public_key, reply))
        return []

    def run_for(self, duration_ms):
        for _ in range(0, duration_ms, STEP_MS):
            while self._replies and self._replies[0][0] <= self.now_ms:
                self.send_reply(*heapq.heappop(self._replies)[2:])
            super().run_for(STEP_MS)
            scheduler, log_time_ms = self.executor.scheduler, self.ledger.time_ms
            excess = scheduler.list_excess_requests(log_time_ms=log_time_ms, now_ms=self.now_ms)
            keys = [request.key for request in excess]
            while self._expiries and self._expiries[0][0] <= self.now_ms:
                keys.append(heapq.heappop(self._expiries)[1])
            for key in keys:
                if self._unbound_requests.pop(key, None):
                    scheduler.remove_requests([key])
                    self._open_requests.pop(key)[0].rejected_count += 1

    def run_until_idle(self):
        while self._unbound_requests:
            self.run_for(STEP_MS)
        super().run_until_idle()

    def apply_load(self, *loads, duration_s):
        for _ in range(0, round(1000 * duration_s), STEP_MS):
            requests = []
            for load in loads:
                load.credit += load.requests_per_second * STEP_MS / 1000
                while load.credit >= 1:
                    load.credit -= 1
                    requests += self._offer_request(load)
            if requests:
                self.bind_requests(requests)
            self.run_for(STEP_MS)

    def _offer_request(self, load):
        """Return the request if it must be bound now."""
        scheduler, request_id = self.executor.scheduler, f"load-{next(self._sequence)}"
        fields = {"tenant_id": load.tenant_id, "is_bulk": load.is_bulk}
        request = self.create_request(load.text, request_id, deadline_ms=load.deadline_ms, **fields)
        request.deadline_ms += self.now_ms % 200  # Log time advances in steps of 200 ms here.
        options = {"timeout_ms": load.deadline_ms, "is_sheddable": load.is_waiting}
        if scheduler.is_queue_full(get_flow_key(request), **options):
            load.rejected_count += 1
            return []
        scheduler.add_request(request, self.now_ms)
        self._open_requests[request.key] = (load, self.now_ms)
        if not load.is_waiting:
            return [request]
        self._unbound_requests[request.key] = request
        heapq.heappush(
            self._expiries, (self.now_ms + UNBOUND_TIME_SHARE * load.deadline_ms, request.key)
        )
        return []

    def _perform_effect(self, effect):
        if isinstance(effect, AppendEntry) and isinstance(effect.entry, Settle):
            keys = filter(self._unbound_requests.__contains__, effect.entry.request_keys)
            if requests := [self._unbound_requests.pop(key) for key in keys]:
                self.bind_requests(requests)
        super()._perform_effect(effect)

    def _record_outcomes(self, completed, signature):
        for key in filter(self._open_requests.__contains__, completed.finished_keys):
            load, start_time_ms = self._open_requests.pop(key)
            if self.ledger.requests.get_state(key).settle_position:
                load.latencies_ms.append(self.now_ms - start_time_ms)
            else:
                load.refused_count += 1
