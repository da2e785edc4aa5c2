"""Disk faults of the embedded member, which has no replica to recover from."""

import contextlib
import resource
import shutil
import signal
import sys

import pytest

from tests.log.harness import TIMEOUT_S, LogCluster, read_records
from venire.log.embedded.store import LogStore
from venire.log.interface import LogError, LogUnavailableError


@pytest.fixture
async def cluster(tmp_path):
    async with LogCluster(tmp_path, "embedded") as cluster:
        yield cluster


async def test_empty_disk_is_refused_unless_trusted(cluster):
    await cluster.log.append(b"lost")
    cluster.kill_members(0)
    shutil.rmtree(cluster.configs[0].data_directory)
    cluster.start_members(0)
    assert cluster.processes[0].wait(TIMEOUT_S) == 1
    assert "has lost its database" in cluster.read_output(0)
    cluster.start_members(0, arguments=["--trust-data"])
    assert await cluster.log.get_end_position() == 0


async def test_in_place_restore_that_keeps_the_marker_is_refused(cluster):
    paths = [path for path in cluster.configs[0].data_directory.iterdir() if path.name != "marker"]
    snapshot = {path: path.read_bytes() for path in paths}
    await cluster.log.append(b"lost")
    cluster.signal_members(signal.SIGTERM, 0)
    assert cluster.processes[0].wait(TIMEOUT_S) == 0
    for path, content in snapshot.items():
        path.write_bytes(content)
    cluster.start_members(0)
    assert cluster.processes[0].wait(TIMEOUT_S) == 1
    assert "is older than the member's last run" in cluster.read_output(0)


async def test_restore_of_only_the_database_is_refused(cluster):
    paths = list(cluster.configs[0].data_directory.glob("log.sqlite*"))
    snapshot = {path: path.read_bytes() for path in paths}
    await cluster.log.append(b"lost")
    cluster.signal_members(signal.SIGTERM, 0)
    assert cluster.processes[0].wait(TIMEOUT_S) == 0
    for path, content in snapshot.items():
        path.write_bytes(content)
    cluster.start_members(0)
    assert cluster.processes[0].wait(TIMEOUT_S) == 1
    assert "is older than the member's last run" in cluster.read_output(0)


async def test_database_from_the_last_second_before_a_crash_is_refused(cluster):
    config = cluster.configs[0]
    await cluster.log.append(b"kept")
    snapshot = {path: path.read_bytes() for path in config.data_directory.glob("log.sqlite*")}
    await cluster.log.append(b"lost")
    acknowledged_position = await cluster.log.get_end_position()
    cluster.kill_members(0)
    for path, content in snapshot.items():
        path.write_bytes(content)
    cluster.start_members(0)
    while cluster.processes[0].poll() is None:
        with contextlib.suppress(LogUnavailableError):
            assert await cluster.log.get_end_position() >= acknowledged_position
            return
    assert "is older than the member's last run" in cluster.read_output(0)


def test_record_with_a_flipped_bit_is_not_served(tmp_path):
    path, records = tmp_path / "log.sqlite", []
    with contextlib.closing(LogStore(path, quota_size_bytes=1 << 20)) as store:
        store.append_records([(None, [b"stored record 0"])])
    path.write_bytes(path.read_bytes().replace(b"stored record 0", b"stored record 1"))
    with (
        contextlib.suppress(LogError),
        contextlib.closing(LogStore(path, quota_size_bytes=1 << 20)) as store,
    ):
        records = store.read_batch(0)
    assert records == []


@pytest.mark.skipif(sys.platform != "linux", reason="requires prlimit")
async def test_write_failure_stops_acknowledgments_and_loses_nothing(cluster):
    pid = cluster.processes[0].pid
    limits = resource.prlimit(pid, resource.RLIMIT_FSIZE)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, (1 << 20, limits[1]))
    log = cluster.open_client(operation_timeout_s=1)
    acknowledged = []
    with pytest.raises(LogUnavailableError, match="cannot write"):
        for index in range(100):
            payload = bytes([index]) * (64 << 10)
            await log.append(payload)
            acknowledged.append(payload)
    resource.prlimit(pid, resource.RLIMIT_FSIZE, limits)
    await cluster.log.append(b"resumed")
    stored = [record.data for record in await read_records(log) if record.data != payload]
    assert stored == [*acknowledged, b"resumed"]
