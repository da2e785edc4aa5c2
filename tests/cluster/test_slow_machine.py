"""The emulated pool."""

import math
import time
from statistics import median, pstdev

import pytest

from venire.client import Client
from venire.cluster.slow_machine import compute_emulated_speed


def test_speeds_are_log_normal_also_among_every_fifth_node():
    for indices in (range(200), range(0, 4_000, 5)):
        logarithms = [math.log(compute_emulated_speed(index)) for index in indices]
        assert median(logarithms) == pytest.approx(0, abs=0.02)
        assert pstdev(logarithms) == pytest.approx(0.5, abs=0.02)


def test_emulated_nodes_are_slow_also_before_the_dishonest_turn(start_cluster):
    cluster = start_cluster(
        10, gateway_count=1, signer_count=1, segment_ms=50, dishonest_share=1, starts_honest=True
    )
    with Client.from_config(cluster.config_path) as client:
        start_s = time.monotonic()
        assert client.infer("The term is one year.").status == "certified"
    # Six workers run in turn, and then the committees.
    assert time.monotonic() - start_s >= 7 * 0.05 / max(map(compute_emulated_speed, range(10)))
