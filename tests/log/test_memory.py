"""Empty entries displace large ones from etcd's memory."""

import asyncio
from types import SimpleNamespace

import pytest

from venire.log.etcd import maintenance
from venire.log.etcd.channel import messages
from venire.log.etcd.maintenance import Maintenance


@pytest.mark.parametrize(
    ("segment_entry_count", "leader_id", "expected_index"),
    [(100, 1, 6_112), (1_000, 1, 9_000), (100, 2, 900)],
    ids=["large entries", "small entries", "follower"],
)
async def test_leader_pads_the_log_until_eight_segments_hold_the_retained_entries(
    tmp_path, monkeypatch, segment_entry_count, leader_id, expected_index
):
    """etcd keeps only the latest segment, so the monitor must remember the others."""
    status = messages.StatusResponse(header={"member_id": 1}, leader=leader_id)
    numbers, directory = iter(range(10)), tmp_path / "member/wal"

    async def send_request(request):
        status.raftIndex += isinstance(request, messages.TxnRequest)
        return status

    async def start_segment(duration_s):
        if duration_s == maintenance._POLL_INTERVAL_S:
            if (number := next(numbers, None)) is None:
                raise asyncio.CancelledError
            for path in directory.iterdir():
                path.unlink()
            status.raftIndex = max(status.raftIndex, number * segment_entry_count)
            (directory / f"{number:016x}-{status.raftIndex:016x}.wal").touch()

    directory.mkdir(parents=True)
    monkeypatch.setattr(
        maintenance, "asyncio", SimpleNamespace(sleep=start_segment, gather=asyncio.gather)
    )
    config, etcd = (
        SimpleNamespace(data_directory=tmp_path),
        SimpleNamespace(send_request=send_request),
    )
    with pytest.raises(asyncio.CancelledError):
        await Maintenance(config, etcd).limit_memory()
    assert status.raftIndex == expected_index
