from collections import Counter
from statistics import mean

import pytest
from msgspec.structs import replace

from tests.simulation.checks import list_reachable_objects
from tests.support.fakes import FAKE_MANIFEST
from venire.gateway.executor.effects import AppendEntry, BatchReport, SendTask
from venire.protocol.entries import Evict, Settle
from venire.protocol.messages import Claim, Decline, Vote
from venire.protocol.policy import ModelSettings


def apply_load(network, *, duration_s):
    for index in range(4 * duration_s):
        network.assert_certified([network.infer(str(index))])
        network.run_for(250)


def list_excluded_nodes(network):
    excluded_keys = network.executor.detector.get_excluded_keys(network.keys.model_id)
    eligible_keys = set(network.ledger.membership.epoch.roster) - excluded_keys
    return [node for node in network.nodes if node.public_key not in eligible_keys]


@pytest.mark.parametrize("order", ["forged", "forged honest", "honest forged"])
@pytest.mark.parametrize("span", [1, 2, 3, 6])
def test_forgers_are_evicted_and_change_no_answer(create_network, span, order):
    settings = ModelSettings(FAKE_MANIFEST.compute_model_id(), segments_per_committee=span)
    network = create_network(model_settings=(settings,))
    behaviors = {"forged": network.forge_reply, "honest": network.compute_reply}
    network.set_behavior(
        network.nodes[:4],
        lambda node, task: [behaviors[name](node, task)[0] for name in order.split()],
    )
    apply_load(network, duration_s=5)
    assert list_excluded_nodes(network) == network.nodes[:4]
    assert network.ledger.counters.eviction_count == 4
    assert network.infer("text").certificate.evidence.get_span() == span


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


@pytest.mark.parametrize("forger_index", [0, 1])
def test_third_worker_settles_a_dispute_before_any_check(create_network, forger_index):
    def forge_one_claim(node, task):
        is_first_worker = task.draw is None and task.segment_index == 0
        workers.extend([node] * is_first_worker)
        is_forger = is_first_worker and len(workers) == forger_index + 1
        return (network.forge_reply if is_forger else network.compute_reply)(node, task)

    network, workers = create_network(), []
    network.set_behavior(network.nodes, forge_one_claim)
    network.assert_certified([network.infer("text")])
    network.run_for(3_000)
    assert len({effect.task.draw for effect in network.list_effects(SendTask)} - {None}) == 1
    assert (len(workers), list_excluded_nodes(network)) == (3, [workers[forger_index]])
    assert network.ledger.counters.eviction_count == 1


@pytest.mark.parametrize("is_vote", [False, True])
def test_forgery_that_arrives_after_settlement_is_evicted(create_network, is_vote):
    network = create_network()
    network.infer("text")
    effect = network.list_effects(SendTask)[-is_vote]
    node = network.keys.nodes[effect.public_keys[0]]
    network.send_reply(node.public_key, *network.forge_reply(node, effect.task))
    network.run_for(200)
    assert (network.ledger.counters.eviction_count, list_excluded_nodes(network)) == (1, [node])


@pytest.mark.parametrize("order", ["forged", "forged honest", "honest forged"])
def test_forger_whose_first_batch_never_settles_is_evicted(create_network, order):
    def forge_votes(node, task):
        names = order.split() if task.draw else ["honest"]
        return [behaviors[name](node, task)[0] for name in names]

    def fail_first_settlement(effect):
        if lost_entries or not (
            isinstance(effect, AppendEntry) and isinstance(effect.entry, Settle)
        ):
            return True
        lost_entries.append(effect.entry)
        network.submit("joins the repeated request, which changes the input roots")
        assert list_excluded_nodes(network) == network.nodes[:1]
        network.executor.handle_append_failure(effect.entry, now_ms=network.now_ms)
        return False

    network, lost_entries = create_network(), []
    behaviors = {"forged": network.forge_reply, "honest": network.compute_reply}
    network.set_behavior(network.nodes[:1], forge_votes)
    network.filter_effect = fail_first_settlement
    apply_load(network, duration_s=6)
    assert len(lost_entries) == 1
    assert network.ledger.counters.eviction_count == 1
    assert list_excluded_nodes(network) == network.nodes[:1]


def fail_eviction_appends(network, is_failing):
    """Return the list of the entries that have not reached the log."""

    def filter_effect(effect):
        entry = getattr(effect, "entry", None)
        if not (isinstance(entry, Evict) and is_failing(entry)):
            return True
        lost_entries.append(entry)
        network.executor.handle_append_failure(entry, now_ms=network.now_ms)
        return False

    network.filter_effect, lost_entries = filter_effect, []
    network.set_behavior(network.nodes[:1], network.forge_reply)
    apply_load(network, duration_s=1)
    assert list_excluded_nodes(network) == network.nodes[:1]
    return lost_entries


def test_eviction_is_appended_again_after_a_failure(create_network):
    network, failures = create_network(), [True, True]
    lost_entries = fail_eviction_appends(network, lambda _: failures and failures.pop())
    network.run_for(8_000)
    assert (len(lost_entries), network.ledger.counters.eviction_count) == (2, 1)


def test_forger_is_drawn_again_if_its_settlement_cannot_be_proven(create_network):
    def is_first_settlement(entry):
        positions.append(entry.settle_position)
        return entry.settle_position == positions[0]

    network, positions = create_network(), []
    lost_entries = fail_eviction_appends(network, is_first_settlement)
    network.run_for(68_000)
    assert (len(lost_entries), network.ledger.counters.eviction_count) == (7, 0)
    apply_load(network, duration_s=2)
    assert network.ledger.counters.eviction_count == 1


@pytest.mark.parametrize("fill_byte", [b"\x00", b"\xff"], ids=["wrong_point", "malformed"])
@pytest.mark.parametrize("behavior_name", ["compute_reply", "forge_reply"])
def test_invalid_signatures_quarantine_without_evicting(create_network, fill_byte, behavior_name):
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
        None,
        lambda node, task: [Decline(task.task_id)],
        lambda node, task: [Claim(task.task_id, b"", bytes(48))],
    ],
    ids=["silent", "declining", "unusable"],
)
def test_absent_nodes_are_excluded_and_serve_again_after_they_recover(create_network, behavior):
    network = create_network(gateway_count=1)
    network.set_behavior(network.nodes[:4], behavior or network.withhold_reply)
    apply_load(network, duration_s=25)
    excluded_counts = Counter()
    for _ in range(10):
        apply_load(network, duration_s=1)
        excluded_counts.update(list_excluded_nodes(network))
    assert excluded_counts.keys() == set(network.nodes[:4]) and excluded_counts.total() > 30
    network.behaviors.clear()
    apply_load(network, duration_s=50)
    assert list_excluded_nodes(network) == []


def test_reply_from_a_node_that_was_not_asked_is_ignored(create_network):
    def inject_reply(node, task):
        vote = Vote(task.task_id, bytes(32), bytes(96))
        network.executor.handle_reply(bytes(96), vote, now_ms=network.now_ms)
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


@pytest.mark.parametrize(("rules_version", "expected_count"), [(1, 41), (2, 31)])
def test_eligible_sets_shrink_the_quorum_when_a_fifth_is_absent(
    create_network, rules_version, expected_count
):
    network = create_network(1000, rules_version=rules_version)
    for node in network.nodes[:200]:
        network.executor.detector.remove_connection(node.public_key)
    apply_load(network, duration_s=2)
    reports = network.list_effects(BatchReport)
    signer_count = mean(count for report in reports for count in report.signer_counts)
    assert signer_count == pytest.approx(expected_count, abs=2)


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
            network.remove_nodes(leaving_nodes := network.nodes[:5])
            for node in leaving_nodes:
                network.executor.detector.remove_connection(node.public_key)
            network.add_nodes(5)
            apply_load(network, duration_s=1)
        network.run_for(10_000)
        return len(list_reachable_objects(network.executor))

    network = create_network(rules_version=1)
    object_counts = [count_objects_after_churn() for _ in range(3)]
    assert object_counts[-1] < 1.2 * object_counts[0]


def test_forged_vote_of_an_abandoned_batch_is_evicted_after_its_repetition(create_network):
    def forge_first_vote(node, task):
        if task.draw is None or forgers:
            return network.compute_reply(node, task)
        forgers.append(node)
        return network.forge_reply(node, task)

    def spoil_first_settlement(effect):
        if isinstance(effect, AppendEntry) and isinstance(effect.entry, Settle) and not spoiled:
            spoiled.append(replace(effect.entry, randomness=bytes(48)))
            assert not network.log.append_entry(spoiled[0], effect.payload)
            return False
        return True

    network, forgers, spoiled = create_network(), [], []
    network.set_behavior(network.nodes, forge_first_vote)
    network.filter_effect = spoil_first_settlement
    network.assert_certified([network.infer("text")])
    network.run_for(500)
    assert spoiled and network.ledger.counters.eviction_count == 1
