import pytest
from msgspec.structs import replace

from venire.gateway.scheduling.config import SchedulingConfig
from venire.gateway.scheduling.effects import SendTask


def list_worker_input_types(network):
    tasks = [effect.task for effect in network.list_effects(SendTask)]
    return [type(task.inputs) for task in tasks if task.draw is None]


@pytest.fixture
def network(create_network):
    network = create_network(100)
    network.scheduler.set_round_trip(80)
    return network


@pytest.mark.parametrize(
    ("round_trip_ms", "is_enabled", "expected_type"),
    [(80, True, tuple), (80, False, bytes), (0, True, bytes)],
)
def test_only_distant_workers_all_start_from_texts(
    create_network, round_trip_ms, is_enabled, expected_type
):
    network = create_network(scheduling=SchedulingConfig(has_parallel_distant_workers=is_enabled))
    network.scheduler.set_round_trip(round_trip_ms)
    network.assert_certified(network.infer_many(["first", "second"]))
    assert list_worker_input_types(network) == [tuple] + 5 * [expected_type]
    assert network.ledger.counters.commit_count == 1


def test_long_texts_go_only_to_the_first_segment(network):
    network.assert_certified([network.infer("x" * 10_000)])
    assert list_worker_input_types(network) == [tuple] + 5 * [bytes]


@pytest.mark.parametrize(
    "changes",
    [None, {"input_root": None}, {"input_root": bytes(32)}, {"outputs": b"short"}],
    ids=["silent", "no_input_root", "other_input_root", "wrong_size"],
)
def test_segment_without_usable_prefetched_claims_is_sent_as_activations(network, changes):
    def alter_claim(node, task):
        (reply,) = network.compute_reply(node, task)
        if task.segment_index != 3 or isinstance(task.inputs, bytes):
            return [reply]
        return [replace(reply, **changes)] if changes else []

    network.set_behavior(network.nodes, alter_claim)
    network.assert_certified([network.infer("text")])
    assert list_worker_input_types(network) == 6 * [tuple] + [bytes]


@pytest.mark.parametrize("segment_index", [0, 3, 5])
def test_unanimous_forgers_are_evicted_and_no_later_worker_is_banned(network, segment_index):
    def forge_first_claims(node, task):
        if task.draw is None and task.segment_index == segment_index and len(forger_keys) < 4:
            forger_keys.add(node.public_key)
            return network.forge_reply(node, task)
        return network.compute_reply(node, task)

    forger_keys = set()
    network.set_behavior(network.nodes, forge_first_claims)
    network.assert_certified([network.infer("text")])
    network.run_for(3_000)
    assert network.keys.nodes.keys() - network.ledger.membership.epoch.roster == forger_keys
    assert network.ledger.counters.eviction_count == 4


def test_forged_claim_that_arrives_after_settlement_is_evicted(network):
    network.infer("text")
    effect = next(item for item in network.list_effects(SendTask) if item.task.segment_index == 2)
    node = network.keys.nodes[effect.public_keys[0]]
    (claim,) = network.forge_reply(node, effect.task)
    network.scheduler.handle_reply(node.public_key, claim, now_ms=network.now_ms)
    network.run_for(100)
    assert network.ledger.tables.departures[node.public_key].reason == "evicted"
