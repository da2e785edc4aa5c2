from statistics import mean

import pytest
from msgspec.structs import replace

from tests.simulation.checks import list_reachable_objects
from venire.gateway.scheduling.config import SchedulingConfig
from venire.gateway.scheduling.effects import BatchReport, SendTask
from venire.protocol.messages import Claim, Decline, Vote


def apply_load(network, *, duration_s):
    for index in range(4 * duration_s):
        network.assert_certified([network.infer(str(index))])
        network.run_for(250)


def list_excluded_nodes(network):
    roster = network.ledger.membership.epoch.roster
    return [node for node in network.nodes if node.public_key not in roster]


@pytest.mark.parametrize("worker_count", [1, 2, 3])
@pytest.mark.parametrize("order", ["forged", "forged honest", "honest forged"])
def test_forgers_are_evicted_and_change_no_answer(create_network, worker_count, order):
    network = create_network(scheduling=SchedulingConfig(worker_count=worker_count))
    behaviors = {"forged": network.forge_reply, "honest": network.compute_reply}
    network.set_behavior(
        network.nodes[:4],
        lambda node, task: [behaviors[name](node, task)[0] for name in order.split()],
    )
    apply_load(network, duration_s=5)
    assert list_excluded_nodes(network) == network.nodes[:4]
    assert network.ledger.counters.eviction_count == 4


def test_committee_overrules_unanimous_workers(create_network):
    def forge_first_claims(node, task):
        if task.draw is None and task.segment_index == 3 and not counters.commit_count:
            forgers.append(node)
            return network.forge_reply(node, task)
        return network.compute_reply(node, task)

    network, forgers = create_network(), []
    counters = network.ledger.counters
    network.set_behavior(network.nodes, forge_first_claims)
    network.assert_certified([network.infer("text")])
    network.run_for(3_000)
    assert counters.commit_count == 2
    assert set(list_excluded_nodes(network)) == set(forgers)


def test_forged_claim_of_a_discarded_stage_is_evicted(create_network):
    """The pipeline leaves segment 0's correct root and returns to it, which restarts segment 1."""

    def take_tasks():
        return [effect for effect in scheduler.take_effects() if isinstance(effect, SendTask)]

    def send_claim(effect, worker_index, behavior):
        node = network.keys.nodes[effect.public_keys[worker_index]]
        scheduler.handle_reply(node.public_key, *behavior(node, effect.task), now_ms=network.now_ms)
        return node

    network = create_network(1000, scheduling=SchedulingConfig(worker_count=3))
    scheduler, request_id = network.scheduler, network.submit("text")
    scheduler.handle_timer(now_ms=network.now_ms)
    (first_stage,) = take_tasks()
    send_claim(first_stage, 0, network.compute_reply)
    (discarded_stage,) = take_tasks()
    forgers = {
        send_claim(discarded_stage, 0, network.forge_reply),
        send_claim(first_stage, 1, network.forge_reply),
        send_claim(first_stage, 2, network.forge_reply),
    }
    network.run_for(3_000)
    network.assert_certified([network.get_reply(request_id)])
    assert set(list_excluded_nodes(network)) == forgers
    assert network.ledger.counters.eviction_count == 3


@pytest.mark.parametrize("fill_byte", [b"\x00", b"\xff"], ids=["wrong_point", "malformed"])
@pytest.mark.parametrize("behavior_name", ["compute_reply", "forge_reply"])
def test_invalid_signatures_ban_without_evicting(create_network, fill_byte, behavior_name):
    def corrupt_signature(node, task):
        (reply,) = getattr(network, behavior_name)(node, task)
        return [replace(reply, signature=fill_byte * len(reply.signature))]

    network = create_network()
    network.set_behavior(network.nodes[:4], corrupt_signature)
    apply_load(network, duration_s=5)
    assert list_excluded_nodes(network) == network.nodes[:4]
    assert network.ledger.counters.eviction_count == 0


@pytest.mark.parametrize(
    "behavior",
    [
        lambda node, task: [],
        lambda node, task: [Decline(task.task_id)],
        lambda node, task: [Claim(task.task_id, b"", bytes(48))],
    ],
    ids=["silent", "declining", "unusable"],
)
def test_absent_nodes_are_suspended_and_serve_again_after_they_recover(create_network, behavior):
    network = create_network(gateway_count=1)
    network.set_behavior(network.nodes[:4], behavior)
    apply_load(network, duration_s=35)
    assert list_excluded_nodes(network) == network.nodes[:4]
    network.behaviors.clear()
    apply_load(network, duration_s=50)
    assert list_excluded_nodes(network) == []


def test_reply_from_a_node_that_was_not_asked_is_ignored(create_network):
    def inject_reply(node, task):
        vote = Vote(task.task_id, bytes(32), bytes(96))
        network.scheduler.handle_reply(bytes(96), vote, now_ms=network.now_ms)
        return network.compute_reply(node, task)

    network = create_network()
    network.set_behavior(network.nodes, inject_reply)
    network.assert_certified([network.infer("text")])
    assert network.ledger.counters.commit_count == 1


def test_forgers_alone_cause_a_refusal_and_service_returns(create_network):
    network = create_network()
    network.set_behavior(network.nodes, network.withhold_reply)
    network.set_behavior(network.nodes[:4], network.forge_reply)
    assert network.infer("text").status == "refused"
    network.set_behavior(network.nodes[4:], network.compute_reply)
    network.assert_certified([network.infer("text")])


def test_5_percent_absence_causes_no_redraw_and_at_most_45_asks(create_network):
    network = create_network(1000)
    network.set_behavior(network.nodes[:50], network.withhold_reply)
    apply_load(network, duration_s=5)
    reports = network.list_effects(BatchReport)
    assert network.ledger.counters.commit_count == len(reports)
    assert mean(count for report in reports for count in report.asked_counts) <= 45


def test_memory_does_not_grow_with_requests_and_churn(create_network):
    def count_objects_after_churn():
        for _ in range(10):
            network.remove_nodes(leavers := network.nodes[:5])
            for node in leavers:
                network.scheduler.set_node_models(node.public_key, (), now_ms=network.now_ms)
            network.add_nodes(5)
            apply_load(network, duration_s=1)
        network.run_for(70_000)
        return len(list_reachable_objects(network.scheduler))

    network = create_network()
    object_counts = [count_objects_after_churn() for _ in range(3)]
    assert object_counts[-1] < 1.2 * object_counts[0]
