"""Bulk items beside another tenant's interactive requests, on slow nodes. The times are virtual."""

import pytest

from tests.executor.timed_network import Load, TimedNetwork
from tests.support.fakes import use_fake_curve


def count_bulk_refusals(*, interactive_rate):
    interactive = Load(requests_per_second=interactive_rate, tenant_id=bytes(16))
    bulk = Load(requests_per_second=1, deadline_ms=20_000, is_bulk=True, is_waiting=False)
    with use_fake_curve():
        network = TimedNetwork(core_count=2, slowdown=32)
        network.apply_load(interactive, duration_s=5)
        network.apply_load(interactive, bulk, duration_s=45)
    if len(interactive.latencies_ms) + len(bulk.latencies_ms) < 40:
        pytest.fail("the network certified too few requests")
    return bulk.refused_count


def test_slow_nodes_alone_refuse_no_bulk_item():
    assert count_bulk_refusals(interactive_rate=0) == 0


def test_bound_bulk_item_is_not_refused_beside_congested_interactive_requests():
    assert count_bulk_refusals(interactive_rate=5) == 0
