import gc

import pytest

from tests.support.network import TENANT_ID
from venire.gateway.scheduling.config import SchedulingConfig
from venire.gateway.scheduling.effects import AppendEntry, BatchReport, RunJob, SendTask
from venire.gateway.scheduling.fanout import TASK_TTL_MS, TaskFanout
from venire.protocol.entries import Commit, Settle
from venire.protocol.limits import MAX_DEADLINE_MS, MAX_TEXT_SIZE_BYTES
from venire.protocol.messages import MAX_MESSAGE_SIZE_BYTES
from venire.transport.messaging import encode_message


def is_append(effect, entry_type):
    return isinstance(effect, AppendEntry) and isinstance(effect.entry, entry_type)


def test_lone_request_starts_at_the_first_timer(create_network):
    network = create_network()
    request_id = network.submit("text")
    network.run_for(1)
    assert network.get_reply(request_id).status == "certified"


def test_burst_shares_batches_of_bounded_size(create_network):
    network = create_network(scheduling=SchedulingConfig(max_batch_size=16))
    network.assert_certified(network.infer_many([str(index) for index in range(100)]))
    sizes = [report.request_count for report in network.list_effects(BatchReport)]
    assert (sum(sizes), max(sizes)) == (100, 16)


def test_settled_batch_is_freed_without_the_garbage_collector(create_network):
    def count_fanouts():
        return sum(TaskFanout in type(item).__mro__ for item in gc.get_objects())

    network = create_network()
    gc.disable()
    try:
        initial_count = count_fanouts()
        network.assert_certified(network.infer_many(["text"]))
        assert count_fanouts() > initial_count
        network.run_for(2 * TASK_TTL_MS)
        network.effects.clear()
        assert count_fanouts() == initial_count
    finally:
        gc.enable()


def test_longest_texts_fit_the_frame_limit_of_nodes(create_network):
    network = create_network()
    network.assert_certified(network.infer_many(["x" * MAX_TEXT_SIZE_BYTES] * 20))
    sizes = [len(encode_message(effect.task)) for effect in network.list_effects(SendTask)]
    assert MAX_TEXT_SIZE_BYTES < max(sizes) <= MAX_MESSAGE_SIZE_BYTES


def test_earliest_deadline_starts_first(create_network):
    network = create_network(scheduling=SchedulingConfig(max_batch_size=1))
    for deadline_ms in (9000, 3000, 6000):
        network.submit(str(deadline_ms), deadline_ms=deadline_ms)
    network.run_until_idle()
    tasks = [effect.task for effect in network.list_effects(SendTask)]
    texts = dict.fromkeys(task.inputs[0] for task in tasks if task.segment_index == 0)
    assert list(texts) == [b"3000", b"6000", b"9000"]


def test_stalled_bulk_work_does_not_block_an_interactive_request(create_network):
    network = create_network()
    network.filter_effect = lambda effect: not is_append(effect, Settle)
    for index in range(1000):
        network.submit(str(index), deadline_ms=MAX_DEADLINE_MS)
    network.run_for(100)
    network.filter_effect = lambda effect: True
    request_id = network.submit("interactive")
    network.run_for(100)
    assert network.get_reply(request_id).status == "certified"


def test_full_queue_sheds_the_busy_tenant_before_others(create_network):
    network = create_network()

    def has_capacity(tenant_id):
        return network.scheduler.has_capacity(tenant_id, is_bulk=False, now_ms=network.now_ms)

    for index in range(100_000):
        if not has_capacity(TENANT_ID):
            break
        network.submit(str(index))
    assert not has_capacity(TENANT_ID) and has_capacity(bytes(16))
    network.run_until_idle()
    assert has_capacity(TENANT_ID)


def test_only_sustained_rejections_shorten_the_interactive_queue(create_network):
    network = create_network()
    for index in range(500):
        network.submit(str(index))

    def has_capacity(tenant_id=TENANT_ID, *, is_bulk=False, delay_ms=0):
        now_ms = network.now_ms + delay_ms
        return network.scheduler.has_capacity(tenant_id, is_bulk=is_bulk, now_ms=now_ms)

    def record_rejections(count, *, is_bulk=False):
        for _ in range(count):
            network.scheduler.record_rejection(is_bulk=is_bulk, now_ms=network.now_ms)

    record_rejections(5_000, is_bulk=True)
    record_rejections(100)
    assert has_capacity()
    record_rejections(5_000)
    assert not has_capacity()
    assert has_capacity(bytes(16)) and has_capacity(is_bulk=True)
    assert has_capacity(delay_ms=1_200)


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
            network.log.append_entry(Commit(effect.task.draw.commitment))
            network.log.cut_round()
        return True

    network = create_network()
    network.filter_effect = replay_commit
    network.assert_certified([network.infer("text")])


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
