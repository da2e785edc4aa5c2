from unittest.mock import Mock

import pytest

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
