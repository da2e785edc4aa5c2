"""A node cannot cancel its eviction, quarantine or back-off with further messages."""

import pytest
from msgspec.structs import replace

from venire.gateway.executor.effects import SendTask
from venire.gateway.executor.failure_detector import NodeState
from venire.protocol.authorization import sign_rejoin
from venire.protocol.messages import Decline


def test_forger_is_evicted_although_its_first_reply_has_an_invalid_signature(create_network):
    def forge_twice(node, task):
        if task.draw is None:
            return network.compute_reply(node, task)
        [forgery] = network.forge_reply(node, task)
        return [replace(forgery, output_root=bytes(32)), forgery]

    network = create_network()
    network.set_behavior(network.nodes[:4], forge_twice)
    for index in range(20):
        network.assert_certified([network.infer(str(index))])
        network.run_for(250)
    assert network.ledger.counters.eviction_count == 4


@pytest.mark.parametrize(
    "order",
    [
        "connect_unused quarantine join connect",
        "connect quarantine join",
        "connect join quarantine",
    ],
)
def test_quarantine_passes_to_the_next_member_of_the_invite(create_network, order):
    def join_successor():
        network.remove_nodes([member])
        join = sign_rejoin(
            successor.secret_key, successor.join, network_id=network.keys.network_id, use_count=1
        )
        assert network.log.append_entry(join)
        network.log.advance_epoch()

    network = create_network()
    detector, member = network.executor.detector, network.nodes[0]
    unused, successor = (
        network.keys.create_holder(member.join.invite, member.invite_secret, secret_key)
        for secret_key in (7, 8)
    )
    steps = {
        "connect_unused": lambda: network.connect_node(unused),
        "connect": lambda: network.connect_node(successor),
        "quarantine": lambda: detector.quarantine_node(
            detector.get_record(member.public_key), network.now_ms
        ),
        "join": join_successor,
    }
    for name in order.split():
        steps[name]()
    record = detector.get_record(successor.public_key)
    assert record.is_member and record.state is NodeState.QUARANTINED


def measure_penalty(network, send_message):
    """One node withholds a cached task, and calls `send_message(node, task)` in its grace time."""

    def deliver_through_caches(effect):
        if isinstance(effect, SendTask) and effect.task.draw:
            network.executor.handle_cached_delivery(effect.task.task_id, effect.public_keys, 500, 1)
        return True

    def withhold_first_vote(node, task):
        if task.draw and not withheld_tasks:
            withheld_tasks.append((node, task))
        is_withheld = task.draw and (node, task) == withheld_tasks[0]
        return [] if is_withheld else network.compute_reply(node, task)

    withheld_tasks = []
    network.filter_effect = deliver_through_caches
    network.set_behavior(network.nodes, withhold_first_vote)
    network.assert_certified([network.infer("text")])
    network.run_for(200)
    [(node, task)] = withheld_tasks
    send_message(node, task)
    network.run_for(5_000)
    return network.executor.detector.get_record(node.public_key).penalty


@pytest.mark.parametrize("kind", ["unknown decline", "unknown vote", "decline", "vote"])
def test_only_a_requested_result_cancels_a_timeout(create_network, kind):
    def send_reply(node, task):
        reply = network.compute_reply(node, task)[0] if "vote" in kind else Decline(task.task_id)
        network.send_reply(
            node.public_key, replace(reply, task_id=0) if "unknown" in kind else reply
        )

    network = create_network(100)
    assert (measure_penalty(network, send_reply) == 0) == (kind == "vote")


def test_announcement_does_not_cancel_a_timeout(create_network):
    network = create_network(100)
    assert measure_penalty(network, lambda node, task: network.connect_node(node)) > 0


def test_reconnection_does_not_cancel_a_timeout(create_network):
    def reconnect_node(node, task):
        network.executor.detector.remove_connection(node.public_key)
        network.connect_node(node)

    network = create_network(100)
    assert measure_penalty(network, reconnect_node) > 0


@pytest.mark.parametrize("sends_vote", [False, True])
def test_result_of_another_task_only_extends_the_time_for_a_vote(create_network, sends_vote):
    def answer_other_task(node, task):
        detector = network.executor.detector
        record = detector.get_record(node.public_key)
        detector.record_message(record, network.now_ms, is_ping_reply=False)
        network.run_for(600)  # The grace time ends.
        if sends_vote:
            network.send_reply(node.public_key, network.compute_reply(node, task)[0])

    network = create_network(100)
    assert measure_penalty(network, answer_other_task) == (0 if sends_vote else 1)
