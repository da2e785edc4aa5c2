import asyncio

import pytest

from tests.log.test_lifetimes import backend  # noqa: F401
from venire.log.interface import MAX_RECORD_SIZE_BYTES
from venire.log.merging import MAX_WRITE_INTERVAL_S, WriteMerger, compute_write_interval_s
from venire.log.messages import MAX_WRITE_RECORD_COUNT, WriteId
from venire.runtime import BackgroundTasks, cancel_tasks


async def read_writes(backend, after_position):  # noqa: F811
    """Return the records of each write after `after_position`."""
    end_position, writes = await backend.read_end_position(), [[]]
    async for records in backend.subscribe(after_position):
        for record in records:
            writes[-1].append(record.data)
            writes += [] if record.is_deferred else [[]]
        if records[-1].position >= end_position:
            break
    return sorted(writes[:-1])


@pytest.mark.parametrize("backend", ["etcd"], indirect=True)
async def test_concurrent_writes_share_a_transaction_and_apply_once(backend):  # noqa: F811
    async def write_concurrently(*writes):
        position = await merger.write_records(None, [b"first"], interval_s=0)
        merger._start_time_s = asyncio.get_running_loop().time()
        await asyncio.gather(*(merger.write_records(*write, interval_s=0.2) for write in writes))
        return await read_writes(backend, position)

    merger = WriteMerger(backend, BackgroundTasks())
    a, b = (WriteId(b"a", 0), [b"a0", b"a1"]), (WriteId(b"b", 0), [b"b0"])
    assert await write_concurrently(a, (None, [b"tick"]), b) == [[b"a0", b"a1", b"tick", b"b0"]]
    # A repetition fails the comparison of its group, whose other write is then made by itself.
    assert await write_concurrently(a, (WriteId(b"b", 1), [b"b1"])) == [[b"b1"]]
    repeated = (WriteId(b"a", 1), [b"a2"])
    assert await write_concurrently(repeated, repeated) == [[b"a2"]]
    for records in ([bytes(MAX_RECORD_SIZE_BYTES)], [b""] * MAX_WRITE_RECORD_COUNT):
        assert await write_concurrently((None, records), (None, [b"z"])) == [records, [b"z"]]


class StalledBackend:
    can_merge_writes = True

    def __init__(self):
        self.group_event, self.records = asyncio.Event(), []

    async def write_together(self, writes):
        self.group_event.set()
        await asyncio.Event().wait()

    async def write_records(self, write_id, records):
        self.records += records
        return 1


@pytest.mark.parametrize("has_started", [False, True])
async def test_expired_write_is_dropped_and_its_group_continues(has_started):
    merger = WriteMerger(stalled := StalledBackend(), BackgroundTasks())
    expired, other = (
        asyncio.create_task(merger.write_records(None, [data], interval_s=0))
        for data in (b"expired", b"other")
    )
    await (stalled.group_event.wait() if has_started else asyncio.sleep(0))
    await cancel_tasks(expired)
    assert (await other, stalled.records) == (1, [b"other"])


def test_writes_wait_only_at_high_rates():
    assert compute_write_interval_s(100) == 0
    assert 0 < compute_write_interval_s(200) < MAX_WRITE_INTERVAL_S
    assert compute_write_interval_s(10_000) == MAX_WRITE_INTERVAL_S
