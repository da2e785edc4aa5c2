from collections import Counter

import pytest

from venire.gateway.scheduling.effects import AppendEntry, SendTask
from venire.protocol.entries import ReportAbsence
from venire.protocol.messages import Decline


@pytest.fixture
def network(create_network):
    network = create_network(100)
    apply_load(network, duration_s=1)
    return network


def apply_load(network, *, duration_s):
    for _ in range(2 * duration_s):
        network.submit("text")
        network.run_for(500)


def pause_nodes(network, nodes):
    network.set_behavior(nodes, network.withhold_reply)
    return {node.public_key for node in nodes}


def resume_nodes(network, nodes):
    for node in nodes:
        del network.behaviors[node.public_key]
        network.scheduler.handle_reply(node.public_key, Decline(0), now_ms=network.now_ms)


def get_reported_keys(network):
    entries = [effect.entry for effect in network.list_effects(AppendEntry)]
    return {key for item in entries if isinstance(item, ReportAbsence) for key in item.public_keys}


@pytest.mark.parametrize(
    ("silent_count", "min_delay_s", "max_delay_s"),
    [(5, 12, 15), (20, 6, 10), (40, 3, 6), (55, 12, 17)],
)
def test_report_delay_falls_as_the_silent_share_rises_to_half(
    network, silent_count, min_delay_s, max_delay_s
):
    silent_keys = pause_nodes(network, network.nodes[:silent_count])
    apply_load(network, duration_s=min_delay_s)
    assert get_reported_keys(network) == set()
    apply_load(network, duration_s=max_delay_s - min_delay_s)
    assert get_reported_keys(network) == silent_keys


def test_node_that_replied_during_an_outage_keeps_the_usual_timeout(network):
    silent_keys = pause_nodes(network, network.nodes[:40])
    apply_load(network, duration_s=3)
    pause_nodes(network, network.nodes[40:45])
    apply_load(network, duration_s=6)
    assert get_reported_keys(network) == silent_keys


def test_gateway_that_lost_all_nodes_reports_none_early_while_they_return(network):
    pause_nodes(network, network.nodes)
    apply_load(network, duration_s=6)
    resume_nodes(network, network.nodes[:70])
    apply_load(network, duration_s=5)
    assert not network.scheduler.requests
    assert get_reported_keys(network) == set()


def test_two_pauses_with_a_reply_between_them_are_no_absence(network):
    for _ in range(2):
        pause_nodes(network, network.nodes[:3])
        apply_load(network, duration_s=8)
        resume_nodes(network, network.nodes[:3])
    assert get_reported_keys(network) == set()


def test_silent_nodes_get_one_probe_in_8_seconds(network):
    silent_keys = pause_nodes(network, network.nodes[:20])
    apply_load(network, duration_s=3)
    network.effects.clear()
    apply_load(network, duration_s=8)
    keys = [key for effect in network.list_effects(SendTask) for key in effect.public_keys]
    assert Counter(key for key in keys if key in silent_keys) == Counter(silent_keys)
