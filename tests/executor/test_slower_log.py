"""A lasting rise of the log's round trip. The times are virtual."""

from collections import deque

import pytest

from tests.executor.timed_network import STEP_MS, Load, TimedNetwork
from tests.support.fakes import use_fake_curve
from venire.gateway.executor.effects import AppendEntry

ROUND_TRIP_MS = 140


class DistantLogNetwork(TimedNetwork):
    def __init__(self, log_delay_ms):
        self.log_delay_ms, self._appends = log_delay_ms, deque()
        super().__init__()

    def run_for(self, duration_ms):
        for _ in range(0, duration_ms, STEP_MS):
            while self._appends and self._appends[0][0] <= self.now_ms:
                super()._perform_effect(self._appends.popleft()[1])
            super().run_for(STEP_MS)

    def _perform_effect(self, effect):
        if isinstance(effect, AppendEntry):
            self._appends.append((self.now_ms + self.log_delay_ms, effect))
        else:
            super()._perform_effect(effect)


def count_bulk_answers(*, initial_delay_ms):
    network = DistantLogNetwork(initial_delay_ms)
    interactive = Load(requests_per_second=5, tenant_id=bytes(16))
    bulk = Load(requests_per_second=500, deadline_ms=600_000, is_bulk=True)
    network.apply_load(interactive, duration_s=2)
    network.log_delay_ms = ROUND_TRIP_MS
    network.apply_load(interactive, duration_s=20)
    network.apply_load(interactive, bulk, duration_s=8)
    return len(bulk.latencies_ms)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="a lasting delay below 500 ms counts as queueing, and keeps a yielding window minimal",
)
def test_bulk_rate_does_not_depend_on_an_earlier_round_trip_to_the_log():
    with use_fake_curve():
        expected_count = count_bulk_answers(initial_delay_ms=ROUND_TRIP_MS)
        assert count_bulk_answers(initial_delay_ms=0) > expected_count / 2
