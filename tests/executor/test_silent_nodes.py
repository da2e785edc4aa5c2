from collections import Counter

from tests.executor.test_dishonest_nodes import apply_load
from venire.gateway.executor.effects import SendPings, SendTask


def test_silent_node_gets_no_task_and_one_ping_per_2_seconds(create_network):
    network = create_network(100)
    network.set_behavior(silent_nodes := network.nodes[:20], network.withhold_reply)
    apply_load(network, duration_s=5)
    network.effects.clear()
    for _ in range(16):
        network.submit("text")
        network.run_for(500)
    for effect_type, expected_count in ((SendTask, 0), (SendPings, 4)):
        effects = network.list_effects(effect_type)
        counts = Counter(key for effect in effects for key in effect.public_keys)
        assert {counts[node.public_key] for node in silent_nodes} == {expected_count}
