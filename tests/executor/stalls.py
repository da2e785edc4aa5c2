"""A simulated cluster under constant load, whose nodes can be starved of CPU."""

from collections import defaultdict
from contextlib import contextmanager
from unittest.mock import patch

from msgspec.structs import replace

from tests.simulation.clients import Clients
from tests.simulation.cluster import SimulatedCluster
from venire.node.node import Node

# A signature and a wake-up cost a node about as much as a segment of this many requests.
_TASK_OVERHEAD_WEIGHT = 16


class LoadedCluster(SimulatedCluster):
    def __init__(self, *, node_count, seed=0, **policy):
        super().__init__(seed, planned_size=node_count, **policy)
        self._node_count = node_count

    def __enter__(self):
        super().__enter__()
        self.nodes = [self.add_node().process for _ in range(self._node_count)]
        self.clients = Clients(self)
        assert self.clients.wait_for_service(timeout_s=30)
        self.apply_load(duration_s=2)
        assert self.read_header().roster_size == self._node_count
        return self

    def apply_load(self, *, duration_s, requests_per_second=10):
        gateways, history = self.list_machines("gateway"), self.clients.history
        start_index = len(history)
        for index in range(start_index, start_index + round(duration_s * requests_per_second)):
            self.clients.start_operation(gateways[index % len(gateways)], str(index), "text")
            self.loop.run_for(1 / requests_per_second)
        assert self.loop.errors == [], self.loop.errors[0]
        return history[start_index:]

    def list_eligible_counts(self):
        drivers = [gateway.driver for gateway in self.gateways.values()]
        return [driver.count_eligible_nodes(self.keys.model_id) for driver in drivers]

    @contextmanager
    def starve_nodes(self, *, task_time_s):
        """Make each node work serially, with a mean of `task_time_s` for the smallest task."""
        loop, handle_task = self.loop, Node.handle_task
        random, idle_times_s = loop.create_random("starvation"), defaultdict(float)

        def queue_task(node, session, task):
            delay_s = max(idle_times_s[node] - loop.now_s, 0)
            if 1000 * delay_s <= task.ttl_ms:
                weight = 1 + task.segment_count * len(task.keyed_salts) / _TASK_OVERHEAD_WEIGHT
                delay_s += task_time_s * weight * random.uniform(0.3, 1.7)
                idle_times_s[node] = loop.now_s + delay_s
                task = replace(task, ttl_ms=60_000)  # It started within its time to live.
            loop.call_later(delay_s, handle_task, node, session, task)

        with patch.object(Node, "handle_task", queue_task):
            yield


def count_certified(operations):
    return sum(operation.get_status() == "certified" for operation in operations)
