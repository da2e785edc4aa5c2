"""A lasting rise of the log's round trip. The times are virtual."""

import asyncio
from collections import deque
from functools import partial
from itertools import cycle

import pytest

from tests.executor.timed_network import STEP_MS, Load, TimedNetwork
from tests.gateway.test_tenant_directory import start_network
from tests.support.fakes import use_fake_curve
from venire.gateway.executor.delays import BaseTimes
from venire.gateway.executor.effects import AppendEntry

ROUND_TRIP_MS = 140


class DistantLogNetwork(TimedNetwork):
    def __init__(self, log_delay_ms):
        self.log_delay_ms, self._appends = log_delay_ms, deque()
        super().__init__()

    def run_for(self, duration_ms):
        self.executor.scheduler.delays.base_times.log_round_trip_ms = self.log_delay_ms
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


def test_bulk_rate_does_not_depend_on_an_earlier_round_trip_to_the_log():
    with use_fake_curve():
        expected_count = count_bulk_answers(initial_delay_ms=ROUND_TRIP_MS)
        assert count_bulk_answers(initial_delay_ms=0) > expected_count / 2


def test_only_a_rise_of_the_round_trip_is_not_queueing():
    base_times = BaseTimes()
    # The third round trip is outdated, and must not lower the base time.
    for round_trip_ms, duration_ms, expected_delay_ms in [
        (10, 50, 0),
        (110, 180, 30),
        (110, 50, 0),
        (10, 50, 0),
        (10, 150, 100),
    ]:
        base_times.log_round_trip_ms = round_trip_ms
        delay_ms = base_times.measure_delay_ms("draw", b"", duration_ms)
        assert delay_ms == expected_delay_ms


def test_gateways_measure_the_round_trip_without_queueing(monkeypatch):
    """The archives have their own cycle: of five readers in step, each would get one delay."""

    async def delay_read(get_end_position, delays_s):
        await asyncio.sleep(next(delays_s))
        return await get_end_position()

    with start_network() as (cluster, _):
        for logs in (
            [gateway.store.log for gateway in cluster.gateways.values()],
            [archive.follower.log for archive in cluster.archives.values()],
        ):
            delays_s = cycle([0.14, 0.3, 0.2, 0.4, 0.3])
            for log in logs:
                read = partial(delay_read, log.get_end_position, delays_s)
                monkeypatch.setattr(log, "get_end_position", read)
        cluster.loop.run_for(20)
        for machine in cluster.list_machines("gateway"):
            base_times = cluster.gateways[
                machine.process
            ].driver.executor.scheduler.delays.base_times
            assert base_times.log_round_trip_ms == pytest.approx(140, abs=10)
