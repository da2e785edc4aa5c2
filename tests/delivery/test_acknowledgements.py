"""Acknowledgements and cancellations between a sender and production nodes."""

import pytest

from tests.delivery.harness import list_keys, wait_until
from venire.cluster.slow_machine import SlowMachine
from venire.node.backlog import MAX_JOB_COUNT
from venire.protocol.messages import Decline, FetchTask, Vote


@pytest.mark.parametrize("cache_count", [0, 3])
async def test_only_a_task_that_asks_is_acknowledged(network, cache_count):
    network.start_gateway()
    await network.add_caches(cache_count)
    nodes = await network.add_nodes(8)
    for fields, expected_count in [
        ({}, 0),
        ({"deadline_ms": 60_000, "acknowledgement_threshold_ms": 60_000}, 0),
        ({"deadline_ms": 60_000}, len(nodes)),
    ]:
        task = network.build_task(**fields)
        delivery = await network.run_task(nodes, task)
        assert len(delivery.cached_keys) == (len(nodes) if cache_count else 0)
        assert len(network.acknowledged_keys[task.task_id]) == expected_count
        assert all(vote.duration_ms > 0 for vote in network.replies[task.task_id])


@pytest.mark.parametrize("cache_count", [0, 3])
async def test_cancelled_task_gets_no_reply(network, cache_count):
    network.start_gateway()
    await network.add_caches(cache_count)
    nodes = await network.add_nodes(8, machine=SlowMachine(segment_ms=20, slowdown=1))
    task = network.build_task(request_count=256, text_size=20, segment_count=6)
    network.replies[task.task_id] = []
    network.sender.send_task(task, list_keys(nodes))
    network.sender.cancel_task(task.task_id, list_keys(nodes))
    # Tasks run in order, and the cancelled one would take 30 s.
    await network.run_task(nodes)
    assert network.replies[task.task_id] == []
    assert not any(node._backlog.has_jobs() for node in nodes)


async def test_cancelled_task_is_not_sent_to_a_node_that_asks_for_it(network):
    network.start_gateway()
    nodes, _ = await network.add_nodes(8), await network.add_caches(1)
    await network.run_task(nodes, task := network.build_task())
    network.sender.cancel_task(task.task_id, list_keys(nodes[:5]))
    for key in list_keys(nodes):
        network.sender.handle_message(network.links[key], FetchTask(task.task_id))
    assert network.sender.get_counts()["fallback_tasks"] == 3


async def test_first_estimate_reflects_a_slow_machine(network):
    network.start_gateway()
    nodes = await network.add_nodes(1, machine=SlowMachine(segment_ms=1_000, slowdown=1))
    task = network.build_task(request_count=100, text_size=0, deadline_ms=60_000)
    replies = network.replies[task.task_id] = []
    network.sender.send_task(task, list_keys(nodes))
    await wait_until(lambda: replies)
    assert replies == [Decline(task.task_id, pytest.approx(100_000, abs=1))]


async def test_flooding_gateway_does_not_delay_another(network):
    network.start_gateway()
    nodes = await network.add_nodes(1, machine=SlowMachine(segment_ms=100, slowdown=1))
    other = network.start_second_gateway()
    await other.wait_for_model(nodes, network.keys.model_id)
    flood_replies = []
    for _ in range(2 * MAX_JOB_COUNT):
        task = network.build_task(request_count=16, text_size=10, deadline_ms=10**9)
        network.replies[task.task_id] = flood_replies
        network.sender.send_task(task, list_keys(nodes))
    await wait_until(lambda: len(flood_replies) >= MAX_JOB_COUNT)
    # The queued tasks take 400 s.
    task = other.build_task(request_count=1, text_size=10, deadline_ms=60_000)
    await other.run_task(nodes, task)
    assert isinstance(other.replies[task.task_id][0], Vote)
    assert sum(isinstance(reply, Vote) for reply in flood_replies) < MAX_JOB_COUNT / 8
