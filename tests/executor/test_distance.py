"""Batches toward a distant pool. The times are virtual."""

from itertools import pairwise

from tests.executor.timed_network import Load
from venire.gateway.executor.effects import PrepareInputs


def test_backlog_leaves_in_small_paced_batches(create_timed_network):
    network = create_timed_network()
    network.set_round_trip(network.nodes, 200)
    network.apply_load(Load(requests_per_second=20), duration_s=6)
    network.run_until_idle()
    effects = []
    network.filter_effect = lambda effect: effects.append((network.now_ms, effect)) or True
    network.apply_load(Load(requests_per_second=60_000, is_bulk=True), duration_s=0.005)
    network.run_until_idle()
    starts = [
        (time_ms, len(effect.task.inputs))
        for time_ms, effect in effects
        if isinstance(effect, PrepareInputs) and effect.task.segment_index == 0
    ]
    assert sum(size for _, size in starts) == 300 and max(size for _, size in starts) < 100
    assert min(b[0] - a[0] for a, b in pairwise(starts)) >= 50
