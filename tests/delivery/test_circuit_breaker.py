"""Delivery while the caches fail as a whole, and after they have returned."""

import pytest

from tests.delivery.harness import list_keys, wait_until
from venire.gateway.delivery import circuit_breaker
from venire.gateway.delivery.circuit_breaker import CircuitBreaker
from venire.protocol import messages


def open_breaker():
    breaker = CircuitBreaker()
    for blob_index in range(4):
        breaker.record_failure(blob_index, now_s=0)
    return breaker


@pytest.mark.parametrize(
    ("blob_indices", "is_open"),
    [
        ([0, 1, 2], False),
        ([0, 2, 4, 6, 8, 10], False),
        ([5, 0, 3, 1], True),
        ([0, 12, 1, 24, 2, 13, 3], True),
        ([0, 9, 7, 8, 6], True),
    ],
)
def test_only_failures_of_nearly_consecutive_blobs_open_it(blob_indices, is_open):
    breaker = CircuitBreaker()
    for blob_index in blob_indices:
        breaker.record_failure(blob_index, now_s=0)
    assert breaker.is_open == is_open


def test_interval_of_failed_probes_doubles_up_to_its_limit():
    breaker, times_s = open_breaker(), []
    for now_s in range(50):
        if breaker.is_probe_due(now_s):
            breaker.start_probe(now_s, range(10), now_s)
            times_s.append(now_s)
    assert times_s == [1, 3, 7, 15, 31, 47]


def test_only_votes_of_a_majority_that_the_caches_served_close_it():
    breaker = open_breaker()
    breaker.start_probe(7, range(10), now_s=1)
    breaker.record_fallback(7, 5)
    # Repeated votes, one after a fallback, one of another node, and one for another task.
    for task_id, link in [*((7, link) for link in [*range(6), *range(6), 10]), (8, 6)]:
        breaker.record_vote(task_id, link)
    assert breaker.is_open
    breaker.record_vote(7, 6)
    assert not breaker.is_open


async def test_tasks_avoid_untried_caches_until_a_probe_succeeds(network, monkeypatch):
    monkeypatch.setattr(circuit_breaker, "_MIN_PROBE_INTERVAL_S", 3_600)
    network.start_gateway()
    nodes, _ = await network.add_nodes(6), await network.add_caches(7)
    sender, tasks = network.sender, [network.build_task() for _ in range(4)]
    for task in tasks:  # The batches that execute meanwhile publish their inputs in between.
        for item in (task, network.build_task(), network.build_task()):
            sender.prepare_inputs(item, len(nodes))
    for task in tasks:
        network.replies[task.task_id] = []
        assert sender.send_task(task, list_keys(nodes)).cached_keys
    for task in tasks:
        for key in list_keys(nodes):
            sender.handle_message(network.links[key], messages.FetchTask(task.task_id))
    await wait_until(lambda: all(len(network.replies[task.task_id]) >= 6 for task in tasks))
    for cache in sender._pool.working_set:
        cache.suspended_until_s = 0
    assert not (await network.run_task(nodes)).cached_keys
    assert sender.count_usable_caches() == 0

    sender._breaker._probe_time_s = 0
    assert len((await network.run_task(nodes)).cached_keys) == 6
    assert sender.count_usable_caches() == 7
    assert len((await network.run_task(nodes)).cached_keys) == 6
