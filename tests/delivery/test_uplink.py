"""The direct rate follows the budget and the capacity of a modeled uplink, in virtual time."""

import heapq
import random
from itertools import count
from types import SimpleNamespace

import pytest

from venire.gateway.delivery import uplink as uplink_module
from venire.gateway.delivery.links import Link
from venire.gateway.delivery.uplink import CONTROL_INTERVAL_S, Uplink
from venire.protocol.messages import MODEL_CHUNK_SIZE_BYTES
from venire.transport.rates import BYTES_PER_MBIT

STEP_S = 0.01
# 400 Mbit/s.
TASK_SIZE_BYTES, RECIPIENT_COUNT = 12_500, 40


def send_task(uplink):
    direct_count = uplink.count_direct_copies(TASK_SIZE_BYTES, RECIPIENT_COUNT)
    uplink.charge_task(TASK_SIZE_BYTES, recipient_count=RECIPIENT_COUNT, direct_count=direct_count)
    return direct_count * TASK_SIZE_BYTES


def send_model_chunks(uplink):
    size_bytes = 0
    while uplink.reserve_model_chunk(MODEL_CHUNK_SIZE_BYTES, has_alternative=False):
        size_bytes += MODEL_CHUNK_SIZE_BYTES
    return size_bytes


@pytest.mark.parametrize(
    ("send_data", "budget_mbit_s", "capacity_mbit_s", "expected_range_mbit_s"),
    [
        (send_task, None, 1000, (399, 401)),
        (send_task, None, 200, (140, 200)),
        (send_task, 100, 1000, (85, 100)),
        (send_task, 0, 1000, (0, 0)),
        # One chunk queues for 21 ms here, which is most of the target delay.
        (send_model_chunks, None, 100, (30, 100)),
        (send_model_chunks, 0, 1000, (700, 1000)),
    ],
)
def test_rate_stays_within_the_budget_and_builds_no_standing_queue(
    monkeypatch, send_data, budget_mbit_s, capacity_mbit_s, expected_range_mbit_s
):
    def deliver_echo(message, recipients):
        # A fifth of the nodes return their echoes late.
        delay_s = 0.08 + (recipients[0].link_id % 5 == 0)
        heapq.heappush(echoes, (drain_time_s + delay_s, next(sequence), recipients[0]))

    monkeypatch.setattr(uplink_module, "time", SimpleNamespace(monotonic=lambda: now_s))
    monkeypatch.setattr(uplink_module, "random", random.Random(0))
    monkeypatch.setattr(uplink_module, "deliver_message", deliver_echo)
    links = [Link(None, link_id, None, round_trip_ms=80) for link_id in range(500)]
    uplink, echoes, sequence, drain_time_s = Uplink(budget_mbit_s), [], count(), 0.0
    sizes_bytes, queue_times_s = [], []
    for step_index in range(6000):
        now_s = step_index * STEP_S
        sizes_bytes.append(send_data(uplink))
        drain_time_s = max(drain_time_s, now_s) + sizes_bytes[-1] / capacity_mbit_s / BYTES_PER_MBIT
        queue_times_s.append(drain_time_s - now_s)
        while echoes and echoes[0][0] <= now_s:
            uplink.handle_echo(heapq.heappop(echoes)[2])
        if step_index % round(CONTROL_INTERVAL_S / STEP_S) == 0:
            uplink.update_limit()
            uplink.send_echoes(links)
    rate_mbit_s = sum(sizes_bytes[1000:]) / 50 / BYTES_PER_MBIT
    assert expected_range_mbit_s[0] <= rate_mbit_s <= expected_range_mbit_s[1]
    assert max(queue_times_s) < 0.25
    assert max(queue_times_s[1000:]) < 0.1
