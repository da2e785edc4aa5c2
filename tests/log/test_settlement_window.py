"""A member lets a `Certify` through only if it knows that the draw is recent."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.log.harness import LogCluster, read_records, retry_until_available
from tests.support.batches import ManualBatch
from tests.support.signed_log import create_log
from venire.log import settlements
from venire.log.settlements import SettlementWindow
from venire.protocol.entries import decode_record, encode_record
from venire.protocol.limits import SETTLE_WINDOW_MS


@pytest.fixture(scope="module")
def build_record():
    batch = ManualBatch(create_log(rules_version=4))
    assert batch.commit()
    entry = batch.build_settle()
    return lambda position: encode_record(replace(entry, draw_position=position), batch.payload)


class Member:
    """Its clock advances only in `read_position`."""

    def __init__(self, monkeypatch):
        self.time_ms, self._results = 0, asyncio.Queue()
        self.window = SettlementWindow(self._results.get)
        monkeypatch.setattr(settlements, "read_boot_time_ms", lambda: self.time_ms)
        monkeypatch.setattr(settlements, "sleep_aligned", lambda _: asyncio.sleep(0))

    async def read_position(self, position, *, duration_ms):
        """End the read in flight. The next one begins at once."""
        self.time_ms += duration_ms
        self._results.put_nowait(position)
        for _ in range(3):
            await asyncio.sleep(0)


@pytest.fixture
async def member(monkeypatch):
    member = Member(monkeypatch)
    task = asyncio.create_task(member.window.run())
    await asyncio.sleep(0)
    yield member
    task.cancel()


def list_admitted_positions(member, build_record, positions):
    records = [member.window.invalidate_if_late(build_record(position)) for position in positions]
    return [item for record in records if (item := decode_record(record)[0].draw_position)]


async def test_draw_expires_although_the_log_stands_still(member, build_record):
    await member.read_position(10, duration_ms=1)
    assert list_admitted_positions(member, build_record, [10, 11]) == [11]
    for _ in range(SETTLE_WINDOW_MS // 1000 - 1):
        await member.read_position(20, duration_ms=1000)
    assert list_admitted_positions(member, build_record, [11, 20]) == [11, 20]
    await member.read_position(20, duration_ms=1000)
    assert list_admitted_positions(member, build_record, [11, 20, 21]) == [21]


async def test_read_that_was_delayed_by_a_pause_proves_nothing(member, build_record):
    await member.read_position(10, duration_ms=SETTLE_WINDOW_MS + 1)
    assert list_admitted_positions(member, build_record, [11, 21]) == []
    await member.read_position(20, duration_ms=1)
    assert list_admitted_positions(member, build_record, [11, 21]) == [21]


async def test_other_records_are_unchanged(member, build_record):
    for record in (b"", b"\x01\x92", build_record(5)[:-1] + b"?"):
        assert member.window.invalidate_if_late(record) == record


@pytest.mark.parametrize("backend", ["embedded", "etcd"])
async def test_restarted_member_invalidates_an_earlier_draw(tmp_path, build_record, backend):
    async with LogCluster(tmp_path, backend) as cluster:
        log = cluster.open_client()

        async def append_record(record):
            await retry_until_available(lambda: log.append(record))
            return (await read_records(log))[-1]

        old_position = (await append_record(b"draw")).position
        cluster.kill_members(*cluster.indices)
        cluster.start_members(*cluster.indices)
        assert (await append_record(build_record(old_position))).data == build_record(0)
        # The member's first read of the end position may still be in flight.
        async with asyncio.timeout(30):
            while True:
                record = build_record((await append_record(b"draw")).position)
                if (await append_record(record)).data == record:
                    break
