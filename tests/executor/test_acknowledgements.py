"""A member is judged by what it has stated. The times are virtual."""

import pytest

from venire.gateway.executor.effects import BatchReport, CancelTask, SendTask
from venire.gateway.executor.failure_detector import NodeState
from venire.protocol.messages import MAX_ACKNOWLEDGEMENT_COUNT, Acknowledgement, Decline

TASK_MS = 200


@pytest.fixture
def network(create_network):
    return create_network(200)


def acknowledge_task(network, node, task, time_ms):
    message = Acknowledgement(task.task_id, time_ms, time_ms, time_ms, time_ms)
    network.executor.handle_acknowledgement(node.public_key, message, now_ms=network.now_ms)


def run_batch(network, handle_first_task, *, do_others_promise=True):
    """Checkers promise and take TASK_MS. The first one instead calls `handle_first_task`.

    That returns when it votes, or None. Return its record, and the settled batch's report.
    """

    def handle_task(node, task):
        if not task.draw:
            return network.compute_reply(node, task)
        if first_nodes:
            delay_ms = TASK_MS
            if do_others_promise:
                acknowledge_task(network, node, task, TASK_MS)
        else:
            first_nodes.append(node)
            delay_ms = handle_first_task(node, task)
        if delay_ms is not None:
            votes.setdefault(network.now_ms + delay_ms, []).append((node, task))
        return []

    first_nodes, votes = [], {}
    network.set_behavior(network.nodes, handle_task)
    request_id = network.submit("text")
    for _ in range(1_200):
        network.run_for(5)
        for node, task in votes.pop(network.now_ms, ()):
            network.send_reply(node.public_key, *network.compute_reply(node, task))
    network.assert_certified([network.get_reply(request_id)])
    (report,) = network.list_effects(BatchReport)
    return network.executor.detector.get_record(first_nodes[0].public_key), report


def count_check_tasks(network):
    return sum(bool(effect.task.draw) for effect in network.list_effects(SendTask))


def test_slow_member_that_keeps_its_promise_is_awaited(network):
    record, _ = run_batch(network, lambda *item: acknowledge_task(network, *item, 600) or 600)
    assert (count_check_tasks(network), record.penalty, record.state) == (6, 0, NodeState.ELIGIBLE)


def test_silent_member_is_replaced_before_the_others_vote(network):
    _, report = run_batch(network, lambda node, task: None)
    assert count_check_tasks(network) == 7
    assert report.stage_durations_ms["check"] < 1.25 * TASK_MS


def test_member_far_behind_the_others_is_skipped_without_a_penalty(network):
    record, report = run_batch(
        network, lambda *item: acknowledge_task(network, *item, 2_500) or 2_500
    )
    assert report.stage_durations_ms["check"] < 6 * TASK_MS
    assert (record.penalty, record.state) == (0, NodeState.ELIGIBLE)


@pytest.mark.parametrize("promise_ms", [TASK_MS, 2_500, 1e9])
def test_broken_promise_is_penalized_and_delays_a_check_boundedly(network, promise_ms):
    record, report = run_batch(network, lambda *item: acknowledge_task(network, *item, promise_ms))
    assert report.stage_durations_ms["check"] < 6 * TASK_MS
    assert record.penalty > 0


def test_acknowledgements_beyond_the_limit_postpone_nothing(network):
    def postpone_task(node, task):
        for _ in range(MAX_ACKNOWLEDGEMENT_COUNT):
            acknowledge_task(network, node, task, 10)
        acknowledge_task(network, node, task, 3 * TASK_MS)

    _, report = run_batch(network, postpone_task)
    assert report.stage_durations_ms["check"] < 1.5 * TASK_MS


@pytest.mark.parametrize(("backlog_ms", "expected_penalty"), [(0, 1), (10_000, 0)])
def test_decline_is_penalized_unless_its_backlog_explains_it(network, backlog_ms, expected_penalty):
    def decline_task(node, task):
        network.send_reply(node.public_key, Decline(task.task_id, 1.0, backlog_ms))

    record, _ = run_batch(network, decline_task)
    assert record.penalty == expected_penalty


def test_tasks_of_a_batch_that_nobody_needs_are_cancelled(network):
    def handle_task(node, task):
        if not task.draw:
            return network.compute_reply(node, task)
        acknowledge_task(network, node, task, 2_000)
        tasks.add((task.task_id, node.public_key))
        return []

    tasks = set()
    network.set_behavior(network.nodes, handle_task)
    network.submit("text")
    network.run_for(100)
    assert tasks and not network.list_effects(CancelTask)
    network.executor.scheduler.remove_requests(list(network.executor.scheduler.requests))
    network.run_for(5_000)
    effects = network.list_effects(CancelTask)
    assert {(effect.task_id, key) for effect in effects for key in effect.public_keys} == tasks
    detector = network.executor.detector
    assert {detector.get_record(key).penalty for _, key in tasks} == {0}


@pytest.mark.parametrize(
    ("vote_ms", "do_others_promise", "is_excluded"),
    [(2 * TASK_MS, False, False), (4 * TASK_MS, False, True), (4 * TASK_MS, True, False)],
)
def test_lone_promise_far_behind_the_draw_excludes_for_a_while(
    network, vote_ms, do_others_promise, is_excluded
):
    def has_long_backlog():
        finish_ms = network.executor.detector.loads.estimate_finish_ms(
            record.public_key, network.keys.model_id, reference_ms=0, now_ms=network.now_ms
        )
        return finish_ms > 1_000

    def promise_vote(node, task):
        acknowledge_task(network, node, task, vote_ms)
        return vote_ms

    record, _ = run_batch(network, promise_vote, do_others_promise=do_others_promise)
    # A later statement of an empty backlog does not end the exclusion.
    network.send_reply(record.public_key, Decline(0))
    assert (has_long_backlog(), record.penalty) == (is_excluded, 0)
    network.run_for(7_000)
    assert not has_long_backlog()
