"""Trimmed records leave the members' files."""

import asyncio
import contextlib
import os
from types import SimpleNamespace

import pytest

from tests.log.harness import LogCluster, read_records
from tests.support.waiting import wait_until_async
from venire.log.etcd.maintenance import SNAPSHOT_CATCH_UP_ENTRY_COUNT, Maintenance

MARKER = b"the bytes of a trimmed record"


def list_files_with_marker(config):
    names = []
    for path in config.data_directory.rglob("*"):
        with contextlib.suppress(IsADirectoryError, FileNotFoundError):
            names += [path.name] * (MARKER in path.read_bytes())
    return names


@pytest.mark.parametrize("backend", ["embedded", "etcd"])
async def test_idle_log_erases_trimmed_records_while_a_minority_is_down(backend, tmp_path):
    async with LogCluster(tmp_path, backend) as cluster:
        for data in (MARKER, MARKER * 10_000, b"last trimmed record"):
            await cluster.log.append(data)
        position = await cluster.log.get_end_position()
        await cluster.signer_log.trim(position)
        await cluster.log.append(b"kept")
        cluster.kill_members(*cluster.indices)
        indices = cluster.indices[:2]
        for config in cluster.configs[:2]:
            if backend == "etcd":
                (config.data_directory / "member/wal/repaired.broken").write_bytes(MARKER)
                (config.data_directory / f"member/snap/{1:016x}.snap.db").write_bytes(MARKER)
            os.utime(config.state_directory / "last-erasure", (0, 0))
            assert list_files_with_marker(config)
        cluster.start_members(*indices, arguments=["--trust-data"])
        await wait_until_async(
            lambda: all("erased the trimmed" in cluster.read_output(index) for index in indices),
            timeout_s=240,
        )
        assert not any(map(list_files_with_marker, cluster.configs[:2]))
        assert [record.data for record in await read_records(cluster.log, position)] == [b"kept"]


@pytest.mark.parametrize(
    ("index_step", "expected_count"),
    [(SNAPSHOT_CATCH_UP_ENTRY_COUNT - 1, 1), (SNAPSHOT_CATCH_UP_ENTRY_COUNT, 2)],
)
async def test_defragmentation_is_repeated_if_a_snapshot_may_have_overlapped_it(
    tmp_path, index_step, expected_count
):
    request_names = []

    async def send_request(request):
        request_names.append(type(request).__name__)
        await asyncio.sleep(0)
        applied_index = index_step * ("DefragmentRequest" in request_names)
        return SimpleNamespace(raftAppliedIndex=applied_index, dbSizeInUse=1)

    (tmp_path / "member").mkdir()
    etcd = SimpleNamespace(send_request=send_request)
    etcd.channel = etcd
    await Maintenance(SimpleNamespace(data_directory=tmp_path), etcd).defragment_database()
    assert request_names.count("DefragmentRequest") == expected_count
    assert request_names.index("RangeRequest") < request_names.index("DefragmentRequest")
