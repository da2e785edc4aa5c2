import pytest
from msgspec.structs import replace

from tests.executor.test_dishonest_nodes import apply_load, list_excluded_nodes
from venire.gateway.executor.effects import AppendEntry, RunJob
from venire.gateway.executor.optimism import MIN_PERIOD_MS, OptimisticMode
from venire.protocol.entries import Settle


def count_effects(network):
    """Return the numbers of signature jobs and of `Settle` entries for one request."""
    network.effects.clear()
    network.assert_certified([network.infer("text")])
    entries = [effect.entry for effect in network.list_effects(AppendEntry)]
    return len(network.list_effects(RunJob)), sum(isinstance(item, Settle) for item in entries)


def test_only_the_signatures_of_unproven_nodes_are_verified(create_network):
    network = create_network(rules_version=4)
    assert count_effects(network)[0] > 1
    apply_load(network, duration_s=5)
    assert count_effects(network) == (0, 1)


@pytest.mark.parametrize("is_vote", [False, True])
def test_rejection_finds_the_invalid_signature_and_starts_verification(create_network, is_vote):
    def corrupt_first_reply(node, task):
        (reply,) = network.compute_reply(node, task)
        if offenders or bool(task.draw) != is_vote:
            return [reply]
        offenders.append(node)
        (other,) = network.compute_reply(network.nodes[network.nodes.index(node) - 1], task)
        return [replace(reply, signature=other.signature)]

    network, offenders = create_network(rules_version=4), []
    apply_load(network, duration_s=5)
    network.set_behavior(network.nodes, corrupt_first_reply)
    assert count_effects(network)[1] == 2
    assert list_excluded_nodes(network) == offenders
    assert count_effects(network) == (7, 1)
    network.run_for(MIN_PERIOD_MS)
    assert count_effects(network) == (0, 1)


def test_each_rejection_doubles_the_period_of_verification():
    mode, now_ms = OptimisticMode(), 0
    for factor in (1, 2, 4):
        mode.record_rejection(now_ms)
        mode.record_rejection(now_ms + 1)
        now_ms += factor * MIN_PERIOD_MS
        assert not mode.may_skip_verification([], reference_ms=1, now_ms=now_ms - 1)
        assert mode.may_skip_verification([], reference_ms=1, now_ms=now_ms)
    assert not mode.may_skip_verification([], reference_ms=1_000, now_ms=now_ms)
