"""Calls and results whose total exceeds the frame limit between processes, which is lowered."""

import pytest

from tests.simulation.cluster import SimulatedCluster
from venire.feed import messages as feed_messages
from venire.gateway import children
from venire.protocol.limits import MAX_TEXT_SIZE_BYTES
from venire.protocol.messages import Task

MAX_FRAME_SIZE_BYTES = 4 * 1024 * 1024
CALL_COUNT = 2 * MAX_FRAME_SIZE_BYTES // MAX_TEXT_SIZE_BYTES
TEXT = "a" * MAX_TEXT_SIZE_BYTES


@pytest.fixture
def cluster(monkeypatch):
    monkeypatch.setattr(children, "MAX_CHILD_BUFFER_SIZE_BYTES", MAX_FRAME_SIZE_BYTES)
    monkeypatch.setattr(feed_messages, "MAX_FEED_BUFFER_SIZE_BYTES", MAX_FRAME_SIZE_BYTES)
    with SimulatedCluster(gateway_count=2, light_gateway_count=1) as cluster:
        for _ in range(10):
            cluster.add_node()
        yield cluster
        assert cluster.loop.errors == []


@pytest.mark.parametrize("text", [None, TEXT], ids=["reads", "retries"])
@pytest.mark.parametrize("name", ["gateway-1", "gateway-2"], ids=["ledger", "light"])
def test_all_calls_that_wait_for_one_outcome_are_answered(cluster, clients, name, text):
    gateway, filters = cluster.machines[name], cluster.loop.frame_filters
    cluster.loop.intercept_messages(Task, lambda *_: [])
    clients.wait_for_results(
        [clients.start_operation(gateway, "id", TEXT, wait_ms=0, deadline_ms=25_000)]
    )
    calls = [
        clients.start_operation(gateway, "id", text, wait_ms=25_000) for _ in range(CALL_COUNT)
    ]
    cluster.loop.run_for(0.5)
    # The light gateway repeats its calls at the other source.
    cluster.machines["gateway-0"].process.crash()
    cluster.loop.run_for(1)
    filters.pop()
    assert clients.wait_for_calls(timeout_s=20)
    assert {call.get_status() for call in calls} == {"certified"}
