"""Failover and fencing, with real etcd members."""

import asyncio
import shutil
import signal
import sys
from functools import partial

import psutil
import pytest

from tests.log.harness import TIMEOUT_S, LogCluster, WriteLoad, read_records
from tests.support.waiting import wait_until_async
from venire.log.etcd.backend import EtcdBackend
from venire.log.etcd.channel import MemberChannel, create_channel_context, messages
from venire.log.etcd.command import build_command, build_environment, get_peer_url
from venire.log.etcd.install import find_or_install_etcd
from venire.log.etcd.layout import RECORD_KEY
from venire.log.interface import LogUnavailableError
from venire.runtime import cancel_tasks

PAYLOADS = [b"%d" % index for index in range(100)]


@pytest.fixture
async def cluster(tmp_path):
    async with LogCluster(tmp_path, "etcd") as cluster:
        yield cluster


async def append_without_last_member(cluster):
    """Leave PAYLOADS on members 0 and 1 only, with every member stopped."""
    cluster.kill_members(2)
    for payload in PAYLOADS:
        await cluster.log.append(payload)
    cluster.kill_members(0, 1)


async def test_leader_pause_and_crash_lose_and_repeat_nothing(cluster):
    async with WriteLoad(cluster) as load:
        leader_index = await cluster.find_leader()
        cluster.signal_members(signal.SIGSTOP, leader_index)
        await load.wait_for_progress()
        cluster.signal_members(signal.SIGCONT, leader_index)
        await cluster.wait_for_voters(leader_index)
        # Only etcd is killed. Its monitor must exit by itself and release the state directory.
        leader_index = await cluster.find_leader()
        cluster.signal_members(signal.SIGKILL, leader_index)
        await load.wait_for_progress()
        cluster.start_members(leader_index)
        await cluster.wait_for_voters(leader_index)


async def test_read_through_raft_adds_no_revision(cluster):
    await cluster.log.append(b"first")
    read = messages.RangeRequest(key=RECORD_KEY)
    expected = await cluster.call_member(0, read)
    backend = EtcdBackend(cluster.configs[0], create_channel_context(cluster.configs[0].tls))
    probe_task = asyncio.create_task(backend.run())
    assert (await backend._read_through_raft(read)).kvs == expected.kvs
    await cancel_tasks(probe_task)
    assert (await cluster.call_member(0, read)).header.revision == expected.header.revision


async def test_cancellation_survives_a_simultaneous_connection_loss(cluster):
    context = create_channel_context(cluster.configs[0].tls)
    channel = MemberChannel(cluster.peers[0].etcd_address, context)
    await channel.send_request(messages.StatusRequest())
    cluster.signal_members(signal.SIGSTOP, 0)
    await asyncio.sleep(0.1)
    caller = asyncio.create_task(channel.send_request(messages.StatusRequest()))
    await asyncio.sleep(0.05)
    channel.close()
    caller.cancel()
    with pytest.raises(asyncio.CancelledError):
        await caller


async def test_majority_with_trusted_disks_restarts_without_the_rest(cluster):
    await append_without_last_member(cluster)
    cluster.start_members(1, 2, arguments=["--trust-data"])
    assert [record.data for record in await read_records(cluster.log)] == PAYLOADS


async def test_unfenced_member_with_an_empty_disk_loses_acknowledged_records(cluster):
    """The control for the next test: etcd started without the launcher loses all 100 records."""
    await append_without_last_member(cluster)
    shutil.rmtree(cluster.configs[1].data_directory)
    command = build_command(find_or_install_etcd().path, cluster.configs[1])
    cluster.start_process(1, command, build_environment())
    await wait_until_async((cluster.configs[1].data_directory / "member/wal").exists)
    cluster.start_members(2, arguments=["--trust-data"])
    assert await read_records(cluster.log) == []


@pytest.mark.parametrize("fault", ["empty_disk", "old_copy", "lost_state"])
async def test_fenced_member_does_not_vote_until_it_has_caught_up(cluster, tmp_path, fault):
    config = cluster.configs[1]
    shutil.copytree(
        config.data_directory, tmp_path / "copy", ignore=shutil.ignore_patterns("*.tmp")
    )
    await append_without_last_member(cluster)
    shutil.rmtree(config.data_directory)
    if fault == "old_copy":
        (tmp_path / "copy").rename(config.data_directory)
    elif fault == "lost_state":
        shutil.rmtree(config.state_directory)

    cluster.start_members(1, 2)
    await wait_until_async(
        lambda: cluster.is_etcd_running(2) and "waiting" in cluster.read_output(1)
    )
    with pytest.raises(LogUnavailableError):
        await cluster.open_client(operation_timeout_s=1.5).get_end_position()
    assert not cluster.is_etcd_running(1)

    cluster.start_members(0)
    await cluster.wait_for_voters(1)
    cluster.kill_members(0)
    log = cluster.open_client(addresses=(config.listen_address,))
    assert [record.data for record in await read_records(log)] == PAYLOADS


async def test_two_of_five_members_rejoin_concurrently_under_load(tmp_path):
    async with LogCluster(tmp_path, "etcd", member_count=5) as cluster, WriteLoad(cluster):
        leader_index = await cluster.find_leader()
        indices = [(leader_index + offset) % 5 for offset in range(5)]
        cluster.kill_members(*indices[:2])
        for index in indices[:2]:
            shutil.rmtree(cluster.configs[index].data_directory)
        cluster.start_members(*indices[:2])
        await cluster.wait_for_voters(*indices[:2])
        cluster.kill_members(*indices[2:4])


async def remove_member(cluster, index):
    response = await cluster.call_member(2, messages.MemberListRequest())
    [member_id] = [member.ID for member in response.members if member.name == f"log-{index}"]
    await cluster.call_member(2, messages.MemberRemoveRequest(ID=member_id))


async def test_dead_learner_does_not_block_the_recovery_of_another_member(tmp_path):
    async with LogCluster(tmp_path, "etcd", member_count=5) as cluster:
        cluster.kill_members(0, 1)
        await cluster.log.append(b"kept")
        await remove_member(cluster, 0)
        peer_urls = [get_peer_url(cluster.peers[0])]
        await cluster.call_member(2, messages.MemberAddRequest(peerURLs=peer_urls, isLearner=True))
        shutil.rmtree(cluster.configs[1].data_directory)
        # Member 0 returns with an intact disk that belongs to a removed Raft ID.
        for index in (1, 0):
            cluster.start_members(index)
            await wait_until_async(partial(cluster.is_etcd_running, index), timeout_s=90)
            await cluster.wait_for_voters(index)
        cluster.kill_members(2, 3)
        assert [record.data for record in await read_records(cluster.log)] == [b"kept"]


async def test_foreign_writes_do_not_disturb_the_log(cluster):
    async with WriteLoad(cluster) as load:
        for _ in range(5):
            await cluster.call_member(0, messages.PutRequest(key=b"other", value=b"value"))
        await cluster.call_member(0, messages.PutRequest(key=RECORD_KEY, value=b"malformed"))
    records = await read_records(cluster.log)
    await cluster.signer_log.trim(records[30].position)
    assert (await read_records(cluster.log, records[30].position))[:5] == load.received[31:36]


async def test_database_file_shrinks_after_a_delayed_trim(cluster):
    def measure_sizes_mib():
        paths = [config.data_directory / "member/snap/db" for config in cluster.configs]
        return [path.stat().st_size >> 20 for path in paths]

    for _ in range(80):
        await cluster.log.append(bytes(512 << 10))
    await wait_until_async(lambda: min(measure_sizes_mib()) >= 40)
    await cluster.log.append(b"last trimmed record")
    position = await cluster.log.get_end_position()
    await cluster.signer_log.trim(position)
    expected = []
    async with asyncio.timeout(TIMEOUT_S):
        # etcd counts the trimmed pages as free only after further writes.
        while max(measure_sizes_mib()) >= 20:
            expected.append(b"%d" % len(expected))
            await cluster.log.append(expected[-1])
            await asyncio.sleep(0.05)
    assert [record.data for record in await read_records(cluster.log, position)] == expected


@pytest.mark.skipif(sys.platform != "linux", reason="requires F_SETSIG")
async def test_pause_or_crash_of_a_monitor_loses_and_repeats_nothing(cluster):
    async with WriteLoad(cluster) as load:
        for process in cluster.processes.values():
            [monitor] = psutil.Process(process.pid).children()
            monitor.suspend()
            await load.wait_for_progress()
            monitor.resume()
        monitor.kill()
        await wait_until_async(lambda: process.poll() is not None)
