from statistics import mean

import pytest

from tests.executor.timed_network import Load
from venire.gateway.executor.effects import BatchReport, SendTask
from venire.gateway.executor.failure_detector import NodeConnection, NodeState
from venire.protocol.messages import Decline


@pytest.fixture
def network(create_timed_network):
    network = create_timed_network(100, core_count=32)
    apply_load(network, duration_s=1)
    return network


def apply_load(network, *, duration_s):
    """Return the longest latency of 10 requests a second, all of which must be certified."""
    network.effects.clear()
    network.apply_load(load := Load(requests_per_second=10), duration_s=duration_s)
    network.run_until_idle()
    assert (load.refused_count, load.rejected_count) == (0, 0)
    return max(load.latencies_ms)


def compute_mean_asked_count(network):
    reports = network.list_effects(BatchReport)
    return mean(count for report in reports for count in report.asked_counts)


def compute_checker_share(network, nodes):
    effects = [effect for effect in network.list_effects(SendTask) if effect.task.draw]
    public_keys = {node.public_key for node in nodes}
    return mean(key in public_keys for effect in effects for key in effect.public_keys)


@pytest.mark.parametrize("is_silent", [False, True], ids=["disconnected", "silent"])
def test_repeated_loss_of_49_percent_costs_seconds_each_time(network, is_silent):
    for _ in range(4):
        network.set_behavior(absent := network.nodes[:49], network.withhold_reply)
        for node in () if is_silent else absent:
            network.executor.detector.remove_connection(node.public_key)
        apply_load(network, duration_s=2)
        assert apply_load(network, duration_s=1) < 200
        assert network.count_eligible_nodes() == 51
        network.behaviors.clear()
        for node in absent:
            network.send_reply(node.public_key, Decline(0))
            network.connect_node(node)
        apply_load(network, duration_s=4)
        assert network.count_eligible_nodes() == 100


def test_nodes_that_answer_only_pings_get_a_falling_share_of_tasks(network):
    network.set_behavior(network.nodes[:20], lambda node, task: [])
    apply_load(network, duration_s=12)
    apply_load(network, duration_s=5)
    assert compute_checker_share(network, network.nodes[:20]) < 0.005


def test_back_off_passes_to_a_new_key_of_the_same_invite(network):
    detector, node = network.executor.detector, network.nodes[0]
    for _ in range(3):
        detector.record_decline(detector.get_record(node.public_key), network.now_ms)
    connection = NodeConnection(model_ids=[b"model"], invite_key=node.join.invite.invite_key)
    detector.set_connection(b"new key", connection, network.now_ms)
    assert detector.get_record(b"new key").state is NodeState.BACKED_OFF


def test_back_off_ends_at_once_when_the_other_nodes_disconnect(network):
    detector = network.executor.detector
    for node in 6 * network.nodes[:20]:
        detector.record_decline(detector.get_record(node.public_key), network.now_ms)
    apply_load(network, duration_s=0.5)
    assert network.count_eligible_nodes() == 80
    for node in network.nodes[30:]:
        detector.remove_connection(node.public_key)
    assert not detector.can_reach_quorum(network.keys.model_id)
    assert apply_load(network, duration_s=1) < 300


def test_node_that_withdraws_its_models_returns_without_back_off(network):
    for _ in range(10):
        network.connect_node(network.nodes[0], model_ids=())
        assert network.count_eligible_nodes() == 99
        network.connect_node(network.nodes[0])
        assert network.count_eligible_nodes() == 100


def test_failing_cache_excludes_no_node(network):
    def deliver_through_caches(effect):
        if isinstance(effect, SendTask) and effect.task.draw:
            cached_keys = target_keys.intersection(effect.public_keys)
            network.executor.handle_cached_delivery(effect.task.task_id, cached_keys, 1_000, 1)
            # The caches fail, so the nodes fetch the task from the gateway.
            network.delays_ms = dict.fromkeys(target_keys, 800)
            eligible_counts.add(network.count_eligible_nodes())
        else:
            network.delays_ms = {}
        return True

    target_keys, eligible_counts = {node.public_key for node in network.nodes[:20]}, set()
    network.filter_effect = deliver_through_caches
    apply_load(network, duration_s=3)
    assert eligible_counts == {100}
    network.set_behavior(network.nodes[:20], network.withhold_reply)
    apply_load(network, duration_s=3)
    assert network.count_eligible_nodes() == 80


@pytest.mark.parametrize("is_cached", [False, True])
def test_delay_of_a_cache_leaves_no_node_out_of_a_draw(create_timed_network, is_cached):
    def delay_checkers(effect):
        is_check = isinstance(effect, SendTask) and effect.task.draw
        if is_check and is_cached:
            network.executor.handle_cached_delivery(effect.task.task_id, effect.public_keys, 400, 1)
        network.delays_ms = delays_ms if is_check else {}
        return True

    network = create_timed_network(100, core_count=32)
    delays_ms = {
        node.public_key: 150 if index < 10 else 40 for index, node in enumerate(network.nodes)
    }
    network.filter_effect = delay_checkers
    apply_load(network, duration_s=4)
    assert any(report.excluded for report in network.list_effects(BatchReport)) != is_cached


def test_pool_that_slows_down_as_a_whole_is_asked_no_more(network):
    asked_count = compute_mean_asked_count(network)
    network.slowdown = 30
    apply_load(network, duration_s=3)
    assert compute_mean_asked_count(network) <= asked_count
    assert network.count_eligible_nodes() == 100


def test_stall_of_the_gateway_excludes_no_node(network):
    network.submit("text")
    network.run_for(15)
    network.now_ms += 2_000
    network.pending_effects += network.executor.handle_timer(now_ms=network.now_ms)
    assert network.executor.scheduler.requests and network.count_eligible_nodes() == 100


def test_distant_nodes_are_not_late(network):
    for index, round_trip_ms in enumerate((15, 80, 200)):
        network.set_round_trip(network.nodes[index::3], round_trip_ms)
    apply_load(network, duration_s=3)
    # Each of five further workers adds the nearest round trip.
    assert apply_load(network, duration_s=1) < 400 + 5 * 15
    assert (network.executor.detector.failure_rate, network.count_eligible_nodes()) == (0, 100)


def test_segments_that_take_seconds_are_certified(create_timed_network):
    network = create_timed_network(core_count=200, slowdown=6_000)
    # Six workers and the checkers take 4.5 s each.
    request_id = network.submit("text", deadline_ms=35_000)
    network.run_until_idle()
    network.assert_certified([network.get_reply(request_id)])
