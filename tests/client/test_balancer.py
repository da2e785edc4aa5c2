"""The load balancer, with simulated latencies."""

from collections import Counter, defaultdict

import pytest

from venire.client.balancer import LoadBalancer


def count_calls(latencies_ms, *, interval_ms):
    balancer, call_counts, ends = LoadBalancer(), Counter(), defaultdict(list)
    for now_ms in range(6_000):
        for gateway in ends.pop(now_ms, ()):
            balancer.record_end(gateway)
        if now_ms % interval_ms == 0:
            gateway = balancer.rank_by_load(list(latencies_ms))[0]
            balancer.record_start(gateway)
            ends[now_ms + latencies_ms[gateway]].append(gateway)
            call_counts[gateway] += 1
    return call_counts


def test_sequential_calls_rotate():
    assert count_calls({"a": 1, "b": 1, "c": 4}, interval_ms=10) == {"a": 200, "b": 200, "c": 200}


def test_share_of_concurrent_calls_is_inverse_to_latency():
    call_counts = count_calls({"a": 50, "b": 50, "c": 100}, interval_ms=1)
    assert call_counts == pytest.approx({"a": 2_400, "b": 2_400, "c": 1_200}, rel=0.05)
