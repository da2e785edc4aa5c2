"""How the window follows the durations of batches, and which delays count."""

from types import SimpleNamespace

import pytest

from tests.executor.timed_network import Load
from venire.gateway.executor.announcements import BatchAnnouncement, PeerBatches
from venire.gateway.executor.delays import BatchDelays, Delays
from venire.gateway.executor.window import TARGET_DELAY_MS, Window


def finish_window(window, duration_ms, *, is_pool_shared=False):
    """Run a backlog's whole window of batches, which take 100 ms without queueing."""
    size_ms = window.size_ms
    for _ in range(100):
        window.add_sample(
            size_ms / 100,
            start_size_ms=size_ms,
            peak_cost_ms=size_ms,
            mean_cost_ms=size_ms / 100,
            duration_ms=duration_ms,
            excess_ms=duration_ms - 100 - TARGET_DELAY_MS,
            has_backlog=True,
            is_pool_shared=is_pool_shared,
            now_ms=0,
        )


@pytest.mark.parametrize("capacity_per_ms", [0.01, 0.1, 1.0])
def test_window_reaches_the_capacity_in_a_few_round_trips(capacity_per_ms):
    window, durations_ms = Window(gateway_count=3), []
    for _ in range(12):
        durations_ms.append(max(100, window.size_ms / capacity_per_ms))
        finish_window(window, durations_ms[-1])
    assert durations_ms[5:] == pytest.approx([100 + TARGET_DELAY_MS] * 7, rel=0.1)


def test_stall_at_most_halves_the_window():
    window = Window(gateway_count=3)
    window.size_ms = 40.0
    finish_window(window, 9_000)
    assert 20 <= window.size_ms < 40


def test_window_falls_to_its_estimate_at_once_when_the_pool_becomes_shared():
    window = Window(gateway_count=3)
    window.size_ms = 100.0
    finish_window(window, 2_000, is_pool_shared=True)
    assert window.size_ms == pytest.approx(30, rel=0.1)


def test_window_of_a_shared_pool_at_most_doubles_in_a_round_trip():
    window = Window(gateway_count=3)
    window.size_ms = 10.0
    finish_window(window, 60, is_pool_shared=True)
    assert 15 < window.size_ms <= 20


@pytest.mark.parametrize(("timer_interval_ms", "is_over_target"), [(3, True), (50, False)])
def test_lag_of_the_gateways_own_loop_is_no_queue_of_the_pool(timer_interval_ms, is_over_target):
    delays = Delays()
    for _ in range(1_000):
        delays.record_timer(timer_interval_ms)
    for check_ms in (20, 900):
        delays.record_stage(batch := BatchDelays(b"", task_ms=1), "check", check_ms)
    excess_ms = delays.record_batch(batch, max_task_ms=1, is_pool_shared=False, is_minimal=False)
    assert (excess_ms > 0) == is_over_target


def test_rate_ratio_compares_the_requests_that_gateways_have_recently_started():
    peers = PeerBatches("own")
    peers.build_announcement([SimpleNamespace(input_commitment=bytes(32))] * 10)
    for is_settled in (False, True):
        peers.add_announcement("other", BatchAnnouncement(0, b"12345678" * 30, is_settled), 0)
    ratios = [peers.update_rate_ratio() for _ in range(150)]
    assert ratios[0] == 3 and ratios[-1] < 1


def test_gateway_that_falls_behind_its_peers_keeps_more_work_in_flight(create_timed_network):
    sizes_ms = []
    for peer_count in (0, 256):
        network = create_timed_network(core_count=2, slowdown=2)
        load = Load(requests_per_second=1_000, deadline_ms=600_000, is_bulk=True)
        for _ in range(40):
            announcement = BatchAnnouncement(0, b"12345678" * peer_count)
            network.executor.handle_announcement("other", announcement, now_ms=network.now_ms)
            network.apply_load(load, duration_s=0.1)
        sizes_ms.append(network.executor.scheduler.window.size_ms)
    assert sizes_ms[1] > 1.25 * sizes_ms[0]
