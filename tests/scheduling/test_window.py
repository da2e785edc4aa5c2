import pytest

from venire.gateway.scheduling.window import Window


@pytest.mark.parametrize(("round_trip_ms", "expected_limit"), [(0, 256), (80, 30), (400, 8)])
def test_batches_shrink_with_distance(round_trip_ms, expected_limit):
    window = Window(normal_size=256, max_size=512, max_queueing_ms=40)
    assert window.compute_batch_limit(round_trip_ms) == expected_limit


@pytest.mark.parametrize(("round_trip_ms", "expected_size"), [(0, 8), (80, 512)])
def test_transfer_time_to_distant_nodes_is_not_congestion(round_trip_ms, expected_size):
    window = Window(normal_size=128, max_size=512, max_queueing_ms=40)
    window.record_batch(weight=1, duration_ms=700, vote_time_ms=85, round_trip_ms=round_trip_ms)
    for _ in range(80):
        window.record_batch(
            weight=24, duration_ms=2_600, vote_time_ms=260, round_trip_ms=round_trip_ms
        )
    assert window.size == expected_size
