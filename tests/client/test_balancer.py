"""The load balancer, with simulated latencies."""

from collections import Counter, defaultdict

import pytest

from venire.client.balancer import LoadBalancer
from venire.protocol.api import BatchHint, parse_batch_hint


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


@pytest.fixture
def hinted_balancer():
    """Batches start at 30, 60 and 90 ms. By load, the order is c, b, a."""
    balancer = LoadBalancer()
    for gateway, delay_ms, send_time_s in (("a", 30, 0), ("b", 70, -0.01), ("c", 20, -0.02)):
        balancer.record_hint(gateway, BatchHint(delay_ms, 90), send_time_s)
    for gateway in "aab":
        balancer.record_start(gateway)
    return balancer


@pytest.mark.parametrize(
    ("now_ms", "expected_order"),
    [(0, "abc"), (24, "abc"), (26, "bca"), (70, "cab"), (100, "abc"), (341, "cba")],
)
def test_next_reachable_batch_is_first_until_a_hint_expires(
    hinted_balancer, now_ms, expected_order
):
    assert hinted_balancer.rank_by_next_batch("abc", now_ms / 1000) == list(expected_order)


def test_one_response_without_a_hint_restores_the_order_by_load(hinted_balancer):
    hinted_balancer.record_hint("b", None, 0)
    assert hinted_balancer.rank_by_next_batch("abc", 0) == list("cba")
    assert hinted_balancer.rank_by_next_batch("ac", 0) == list("ac")
    assert hinted_balancer.rank_by_next_batch("", 0) == []


def test_burst_is_spread_despite_hints(hinted_balancer):
    call_counts = Counter("aab")
    for _ in range(3_000):
        gateway = hinted_balancer.rank_by_next_batch("abc", 0)[0]
        hinted_balancer.record_start(gateway)
        call_counts[gateway] += 1
    assert max(call_counts.values()) - min(call_counts[gateway] for gateway in "abc") <= 128


@pytest.mark.parametrize(
    ("header", "expected_hint"),
    [
        (BatchHint(12.34, 111.11).format_header(), BatchHint(12.3, 111.1)),
        ("", None),
        ("delay_ms=1.0, interval_ms=0.0", None),
        ("delay_ms=nan, interval_ms=inf", None),
    ],
)
def test_hint_header_is_parsed_only_if_valid(header, expected_hint):
    assert parse_batch_hint(header) == expected_hint
