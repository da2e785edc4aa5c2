"""A closed connection needs no timeout, nor does the loss of all caches. The times are virtual."""

import pytest

from venire.gateway.executor.effects import BatchReport, CancelTask, SendTask


def list_tasks(network, *, is_check):
    return [item for item in network.list_effects(SendTask) if bool(item.task.draw) == is_check]


def start_unanswered_tasks(network, *, is_check):
    """Nobody replies, so no timeout can be shorter than a task's time to live."""

    def handle_task(node, task):
        return [] if bool(task.draw) == is_check else network.compute_reply(node, task)

    network.set_behavior(network.nodes, handle_task)
    request_id = network.submit("text")
    while not list_tasks(network, is_check=is_check):
        network.run_for(5)
    return request_id


def disconnect_nodes(network, public_keys):
    for public_key in public_keys:
        network.executor.detector.remove_connection(public_key)


@pytest.mark.parametrize("is_check", [False, True], ids=["workers", "checkers"])
def test_disconnected_members_are_replaced_at_the_next_timer(create_network, is_check):
    network = create_network(200)
    start_unanswered_tasks(network, is_check=is_check)
    tasks = list_tasks(network, is_check=is_check)
    disconnect_nodes(network, [key for item in tasks[:2] for key in item.public_keys[:2]])
    network.run_for(10)
    assert len(list_tasks(network, is_check=is_check)) > len(tasks)


@pytest.mark.parametrize(("lost_count", "expected_draw_count"), [(40, 1), (66, 2)])
def test_only_a_mass_failure_abandons_a_commit(create_network, lost_count, expected_draw_count):
    network = create_network(200)
    request_id = start_unanswered_tasks(network, is_check=True)
    network.behaviors.clear()
    disconnect_nodes(network, [node.public_key for node in network.nodes[:lost_count]])
    network.run_for(300)
    draws = {item.task.draw for item in list_tasks(network, is_check=True)}
    assert len(draws) == expected_draw_count
    network.run_until_idle()
    network.assert_certified([network.get_reply(request_id)])
    assert len(network.list_effects(BatchReport)) == 1


def test_loss_of_the_caches_cancels_the_fetches_and_repeats_the_batch(create_network):
    network = create_network(200)
    request_id = start_unanswered_tasks(network, is_check=True)
    network.behaviors.clear()
    tasks = {item.task.task_id: item.public_keys for item in list_tasks(network, is_check=True)}
    for task_id, public_keys in tasks.items():
        network.executor.handle_cached_delivery(task_id, public_keys, 400, 1)
    network.executor.handle_cache_loss(now_ms=network.now_ms)
    network.run_for(500)
    assert {item.task_id: item.public_keys for item in network.list_effects(CancelTask)} == tasks
    network.assert_certified([network.get_reply(request_id)])
    network.run_for(5_000)
    assert network.executor.detector.count_eligible_nodes(network.keys.model_id) == 200
