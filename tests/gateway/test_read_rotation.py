import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from venire.archive.reads import queue
from venire.feed import read_rotation
from venire.feed.calls import Read
from venire.feed.read_rotation import MAX_QUEUE_DELAY_S, MIN_STANDING_READ_COUNT, ReadRotation

LATE_S = 2 * MAX_QUEUE_DELAY_S


@pytest.mark.parametrize(
    ("queued_count", "delay_s", "fields", "is_rejected"),
    [
        (MIN_STANDING_READ_COUNT, LATE_S, {}, True),
        (MIN_STANDING_READ_COUNT, LATE_S, {"is_repeated": True, "is_forwarded_lookup": True}, True),
        (MIN_STANDING_READ_COUNT - 1, LATE_S, {}, False),
        (MIN_STANDING_READ_COUNT, MAX_QUEUE_DELAY_S, {}, False),
        (MIN_STANDING_READ_COUNT, LATE_S, {"tenant_id": b"other"}, False),
        (MIN_STANDING_READ_COUNT, LATE_S, {"text": b"submitted"}, False),
        (MIN_STANDING_READ_COUNT, LATE_S, {"is_repeated": True}, False),
    ],
)
def test_only_a_new_lookup_behind_a_standing_queue_gets_429(
    monkeypatch, queued_count, delay_s, fields, is_rejected
):
    monkeypatch.setattr(read_rotation, "time", clock := Mock(**{"monotonic.return_value": 0}))
    caller, served_ids = Mock(), []
    rotation = ReadRotation(lambda _, read: served_ids.append(read.call_id))
    for call_id in range(queued_count):
        rotation.add_read(caller, Read(call_id, b"tenant", b"key", False))
    clock.monotonic.return_value = delay_s
    fields = {"tenant_id": b"tenant", "request_key": b"key", "is_waiting": False, **fields}
    rotation.add_read(caller, Read(-1, **fields))
    while rotation:
        rotation.serve_next_read()
    statuses = [call.args[0].http_status for call in caller.send_result.call_args_list]
    assert statuses == [429] * is_rejected
    assert sorted(served_ids) == list(range(0 if is_rejected else -1, queued_count))


async def test_archive_keeps_a_share_of_a_saturated_loop_for_reads(monkeypatch):
    def start_read(caller, read, *, is_appended):
        clock.time_s += 0.001
        served_reads.append(read)

    clock, served_reads = SimpleNamespace(time_s=0.0), []
    monkeypatch.setattr(queue, "time", SimpleNamespace(monotonic=lambda: clock.time_s))
    read_queue = queue.ReadQueue(SimpleNamespace(start_read=start_read))
    for call_id in range(1000):
        read_queue.add_read(None, Read(call_id, bytes(16), bytes(32), True, b"text"))
    task = asyncio.create_task(read_queue.run())
    for _ in range(11):
        await asyncio.sleep(0)
        clock.time_s += 0.1  # The rounds of one iteration.
    task.cancel()
    assert 150 <= len(served_reads) <= 161
