import gc

import pytest

from tests.support.fakes import FAKE_MANIFEST
from venire.gateway.executor.batch import Batch
from venire.gateway.executor.effects import AppendEntry, BatchReport, RunJob, SendTask
from venire.gateway.executor.latency import MIN_TTL_MS
from venire.protocol.entries import Commit, Settle
from venire.protocol.limits import MAX_BATCH_SIZE, MAX_BATCH_TEXT_SIZE_BYTES, MAX_TEXT_SIZE_BYTES
from venire.protocol.policy import ModelSettings


def is_append(effect, entry_type):
    return isinstance(effect, AppendEntry) and isinstance(effect.entry, entry_type)


def test_lone_request_starts_at_the_first_timer(create_network):
    network = create_network()
    request_id = network.submit("text")
    network.run_for(1)
    assert network.get_reply(request_id).status == "certified"


def test_burst_shares_batches_of_bounded_size(create_network):
    network = create_network()
    network.assert_certified(network.infer_many([str(index) for index in range(1200)]))
    sizes = [report.request_count for report in network.list_effects(BatchReport)]
    assert (sum(sizes), max(sizes)) == (1200, MAX_BATCH_SIZE)


@pytest.mark.parametrize(
    ("rules_version", "is_bulk", "text_size", "expected_size"),
    [(3, True, 8, 256), (4, False, 8, 256), (4, True, 8, 1024), (4, True, 16_000, 98)],
)
def test_only_bulk_items_of_rules_version_4_have_larger_batches(
    create_network, rules_version, is_bulk, text_size, expected_size
):
    network = create_network(rules_version=rules_version)
    network.executor.scheduler.window.size_ms = 1000.0
    request_ids = list(map(str, range(expected_size + 100)))
    for request_id in request_ids:
        request = network.create_request(request_id.ljust(text_size), request_id)
        request.is_bulk = is_bulk
        network.bind_requests([request])
        network.executor.scheduler.add_request(request, network.now_ms)
    network.run_until_idle()
    network.assert_certified(list(map(network.get_reply, request_ids)))
    assert max(item.request_count for item in network.list_effects(BatchReport)) == expected_size


def test_settled_batch_is_freed_without_the_garbage_collector(create_network):
    def count_batches():
        return sum(type(item) is Batch for item in gc.get_objects())

    network = create_network()
    gc.disable()
    try:
        initial_count = count_batches()
        network.assert_certified(network.infer_many(["text"]))
        assert count_batches() > initial_count
        network.run_for(2 * MIN_TTL_MS)
        network.effects.clear()
        assert count_batches() == initial_count
    finally:
        gc.enable()


def test_longest_texts_fit_the_limit_of_a_task(create_network):
    network = create_network()
    network.assert_certified(network.infer_many(["x" * MAX_TEXT_SIZE_BYTES] * 20))
    sizes = [sum(map(len, effect.task.inputs)) for effect in network.list_effects(SendTask)]
    assert MAX_TEXT_SIZE_BYTES < max(sizes) <= MAX_BATCH_TEXT_SIZE_BYTES


@pytest.mark.parametrize(
    ("node_count", "span", "expected_worker_count"),
    [(20, 1, 6), (6, 1, 6), (4, 1, 4), (20, 2, 3), (20, 3, 2), (20, 6, 1)],
)
def test_each_span_has_its_own_worker_where_the_pool_allows(
    create_network, node_count, span, expected_worker_count
):
    settings = ModelSettings(FAKE_MANIFEST.compute_model_id(), segments_per_committee=span)
    network = create_network(node_count, model_settings=(settings,))
    for _ in range(5):
        network.assert_certified([reply := network.infer("text")])
        assert len(set(reply.certificate.evidence.workers)) == expected_worker_count
    assert {effect.task.segment_count for effect in network.list_effects(SendTask)} == {span}


def test_stalled_bulk_work_does_not_block_an_interactive_request(create_network):
    network = create_network()
    network.filter_effect = lambda effect: not is_append(effect, Settle)
    for index in range(1000):
        network.submit(str(index), is_bulk=True)
    network.run_for(100)
    network.filter_effect = lambda effect: True
    request_id = network.submit("interactive")
    network.run_for(100)
    assert network.get_reply(request_id).status == "certified"


@pytest.mark.parametrize(
    "is_lost",
    [
        lambda effect: is_append(effect, Commit),
        lambda effect: is_append(effect, Settle),
        lambda effect: isinstance(effect, RunJob),
        lambda effect: isinstance(effect, SendTask) and effect.task.draw is None,
        lambda effect: isinstance(effect, SendTask) and effect.task.draw is not None,
    ],
    ids=["commit", "settle", "job", "worker_task", "checker_task"],
)
def test_request_is_certified_after_lost_effects(create_network, is_lost):
    network = create_network()
    network.filter_effect = lambda effect: not is_lost(effect)
    request_id = network.submit("text", deadline_ms=25_000)
    network.run_for(1_000)
    assert network.get_reply(request_id).status == "pending"
    network.filter_effect = lambda effect: True
    network.run_until_idle()
    network.assert_certified([network.get_reply(request_id)])


def test_spent_draw_budget_delays_requests_without_a_retry_storm(create_network):
    network = create_network(max_commits_per_second=1)
    network.assert_certified([network.infer(str(index)) for index in range(4)])
    assert sum(is_append(effect, Commit) for effect in network.effects) < 100


def test_replayed_commit_does_not_cancel_its_batch(create_network):
    def replay_commit(effect):
        if isinstance(effect, SendTask) and effect.task.draw:
            network.log.append_entry(network.list_effects(AppendEntry)[0].entry)
            network.log.cut_round()
        return True

    network = create_network()
    network.filter_effect = replay_commit
    network.assert_certified([network.infer("text")])


def test_round_that_is_delivered_twice_draws_once(create_network):
    network = create_network()
    network.log.round_listeners *= 2
    network.assert_certified([network.infer("text")])
    assert sum(bool(effect.task.draw) for effect in network.list_effects(SendTask)) == 6


def test_batch_executes_again_if_its_workers_leave_before_the_draw(create_network):
    def replace_roster(effect):
        if is_append(effect, Commit) and network.nodes == first_nodes:
            network.remove_nodes(first_nodes)
            network.add_nodes(20)
        return True

    network = create_network()
    first_nodes, network.filter_effect = list(network.nodes), replace_roster
    network.assert_certified([network.infer("text")])
    assert network.ledger.counters.commit_count == 2
