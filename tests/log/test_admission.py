"""Restarts of etcd members whose disks look current, with real members."""

import asyncio
import errno
import mmap
import os
import shutil
import signal
import socket
import struct
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.log.harness import LogCluster, read_records
from tests.support.waiting import wait_until_async
from venire.log.etcd import crl, raft_log
from venire.log.etcd.channel import messages
from venire.log.etcd.command import get_peer_url
from venire.log.etcd.database_check import has_excessive_overflow
from venire.log.etcd.install import find_or_install_etcd
from venire.log.interface import LogUnavailableError
from venire.restart_approval import consume_restart_approval, write_restart_approval
from venire.transport.dialing import parse_address
from venire.transport.revocation import RevocationSet

PAYLOADS = [b"%d" % index for index in range(20)]


@pytest.fixture
async def cluster(tmp_path):
    async with LogCluster(tmp_path, "etcd") as cluster:
        yield cluster


async def append_payloads(cluster):
    for payload in PAYLOADS:
        await cluster.log.append(payload)


async def read_payloads(cluster, index):
    log = cluster.open_client(addresses=(cluster.configs[index].listen_address,))
    return [record.data for record in await read_records(log)]


async def take_snapshot(cluster, index):
    """Return a function that restores both directories in place, as a volume snapshot does."""
    directory = cluster.configs[index].data_directory.parent
    cluster.kill_members(index)
    contents = {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}
    cluster.start_members(index)
    await cluster.wait_for_voters(index)

    def restore_snapshot():
        for path, content in contents.items():
            if not path.exists() or path.read_bytes() != content:
                path.write_bytes(content)

    return restore_snapshot


async def prepare_bit_flip(cluster, index):
    """Return a function that damages the length of the next WAL frame, where etcd then cuts."""
    [path] = cluster.configs[index].data_directory.glob("member/wal/*.wal")
    content, offset = path.read_bytes(), 0
    while size_bytes := int.from_bytes(content[offset : offset + 7], "little"):
        offset += 8 + size_bytes + (content[offset + 7] & 7)

    def flip_bit():
        with path.open("r+b") as file:
            [value] = os.pread(file.fileno(), 1, offset + 2)
            os.pwrite(file.fileno(), bytes([value ^ 0x40]), offset + 2)

    return flip_bit


@pytest.mark.parametrize("prepare_damage", [take_snapshot, prepare_bit_flip])
async def test_damaged_and_lagging_members_form_no_quorum(cluster, prepare_damage):
    damage_disk = await prepare_damage(cluster, 0)
    cluster.kill_members(2)
    await append_payloads(cluster)
    cluster.kill_members(0, 1)
    damage_disk()
    cluster.start_members(0, 2)
    await wait_until_async(lambda: cluster.is_etcd_running(0) or cluster.is_etcd_running(2))
    with pytest.raises(LogUnavailableError):
        await cluster.open_client(operation_timeout_s=3).get_end_position()
    cluster.start_members(1)
    await cluster.wait_for_voters(*cluster.indices)
    cluster.kill_members(1)
    assert await read_payloads(cluster, 0) == PAYLOADS


async def test_member_that_lacks_what_it_confirmed_to_the_leader_rejoins(cluster):
    index = (await cluster.find_leader() + 1) % 3
    restore_snapshot = await take_snapshot(cluster, index)
    await append_payloads(cluster)
    assert await read_payloads(cluster, index) == PAYLOADS
    cluster.kill_members(index)
    restore_snapshot()
    cluster.start_members(index)
    await cluster.wait_for_voters(index)
    assert await read_payloads(cluster, index) == PAYLOADS


async def test_listing_the_alarms_commits_an_entry(cluster):
    status = await cluster.call_member(0, messages.StatusRequest())
    await cluster.call_member(0, messages.AlarmRequest(action="GET"))
    assert (await cluster.call_member(0, messages.StatusRequest())).raftIndex > status.raftIndex


async def test_changed_ownership_and_a_crash_of_all_members_need_no_operator(cluster):
    await append_payloads(cluster)
    cluster.kill_members(*cluster.indices)
    for config in cluster.configs:
        for path in config.data_directory.rglob("*"):
            os.chown(path, os.getuid(), -1)
    cluster.start_members(*cluster.indices)
    await cluster.wait_for_voters(*cluster.indices)
    assert await read_payloads(cluster, 0) == PAYLOADS


async def test_four_of_five_members_restart_without_the_fifth(tmp_path):
    async with LogCluster(tmp_path, "etcd", member_count=5) as cluster:
        await append_payloads(cluster)
        cluster.kill_members(*cluster.indices)
        cluster.start_members(0, 1, 2, 3)
        await cluster.wait_for_voters(0, 1, 2, 3)
        assert await read_payloads(cluster, 0) == PAYLOADS


@pytest.mark.parametrize("restarted_indices", [(0,), (0, 1, 2)])
async def test_database_older_than_the_raft_snapshot_is_replaced(cluster, restarted_indices):
    """A defragmentation that overlaps a leader's snapshot leaves this state."""
    directory = cluster.configs[0].data_directory / "member/snap"
    cluster.signal_members(signal.SIGSTOP, 0)
    old_database = (directory / "db").read_bytes()
    cluster.signal_members(signal.SIGCONT, 0)
    payloads = []

    async def append_until_snapshot(log):
        while not any(directory.glob("*.snap")):
            await log.append(b"record")
            payloads.append(b"record")

    await asyncio.gather(*(append_until_snapshot(cluster.open_client()) for _ in range(8)))
    await append_payloads(cluster)
    cluster.kill_members(*restarted_indices)
    (directory / "db").write_bytes(old_database)
    cluster.start_members(*restarted_indices)
    await cluster.wait_for_voters(*cluster.indices)
    assert "fenced" in cluster.read_output(0)
    assert await read_payloads(cluster, 0) == payloads + PAYLOADS


async def test_member_with_damaged_overflow_counts_rejoins(cluster):
    """The records give the database branch pages, overflow pages and free pages."""
    payloads = [bytes([index]) * 100 * index for index in range(1, 100)]
    path = cluster.configs[0].data_directory / "member/snap/db"
    for group in (payloads[:-1], payloads[-1:]):  # A later transaction proves the first's commit.
        for payload in group:
            await cluster.log.append(payload)
        await wait_until_async(lambda last=group[-1]: last in path.read_bytes())
    cluster.kill_members(0)
    assert not has_excessive_overflow(path)
    content = bytearray(path.read_bytes())
    for offset in range(0, len(content), mmap.PAGESIZE):
        # With only some leaf pages damaged, etcd meets a page twice and panics instead of hanging.
        if content[offset : offset + 9] == struct.pack("=QB", offset // mmap.PAGESIZE, 2):
            content[offset + 15] ^= 0x40
    path.write_bytes(content)
    assert has_excessive_overflow(path)
    cluster.start_members(0)
    await cluster.wait_for_voters(0)
    assert "fenced" in cluster.read_output(0)
    assert await read_payloads(cluster, 0) == payloads


async def test_removed_member_that_was_killed_after_registering_a_learner_rejoins(cluster):
    await append_payloads(cluster)
    cluster.kill_members(0)
    response = await cluster.call_member(2, messages.MemberListRequest())
    [member_id] = [member.ID for member in response.members if member.name == "log-0"]
    await cluster.log.append(b"after the election")
    await cluster.call_member(2, messages.MemberRemoveRequest(ID=member_id))
    peer_urls = [get_peer_url(cluster.peers[0])]
    await cluster.call_member(2, messages.MemberAddRequest(peerURLs=peer_urls, isLearner=True))
    cluster.start_members(0)
    await cluster.wait_for_voters(0)
    assert await read_payloads(cluster, 0) == [*PAYLOADS, b"after the election"]


async def test_restart_of_a_voter_while_another_member_is_a_learner(cluster):
    await append_payloads(cluster)
    cluster.kill_members(0)
    shutil.rmtree(cluster.configs[0].data_directory)
    cluster.start_members(0)
    await wait_until_async((cluster.configs[0].data_directory / "member/wal").exists)
    cluster.kill_members(1)
    cluster.start_members(1)
    await cluster.wait_for_voters(*cluster.indices)
    assert await read_payloads(cluster, 0) == PAYLOADS


async def test_restart_approval_applies_to_one_start(cluster):
    await append_payloads(cluster)
    cluster.kill_members(*cluster.indices)
    for config in cluster.configs[:2]:
        write_restart_approval(config.state_directory)
    cluster.start_members(0, 1)
    assert await read_payloads(cluster, 0) == PAYLOADS
    assert not any(consume_restart_approval(config.state_directory) for config in cluster.configs)


@pytest.mark.parametrize(
    ("failure_command", "expected"),
    [
        ("kill -KILL $$", (2, 7)),
        ("echo 'panic: no space left on device' >&2; exit 2", (2, 7)),
        ("echo 'panic: walpb: crc mismatch' >&2; exit 2", raft_log.EMPTY_LOG_END),
    ],
    ids=["killed", "full disk", "damaged"],
)
async def test_only_damage_counts_as_an_empty_log(tmp_path, monkeypatch, failure_command, expected):
    output = "newRaft 1 [term: 2, lastindex: 7, lastterm: 2]\nnow serving peer/client/metrics"
    script = f'if mkdir "$0"; then {failure_command}; fi; echo "{output}" >&2'
    command = ["/bin/sh", "-c", script, str(tmp_path / "has-failed")]
    monkeypatch.setattr(raft_log, "build_isolated_command", lambda *_: command)
    monkeypatch.setattr(raft_log, "_RETRY_INTERVAL_S", 0)
    config = SimpleNamespace(state_directory=tmp_path)
    assert await raft_log.read_log_end(config, tmp_path / "etcd") == expected


async def test_lost_disk_does_not_admit_an_old_disk_among_five_members(tmp_path):
    def list_running_members():
        return [index for index in (0, 3, 4) if cluster.is_etcd_running(index)]

    async with LogCluster(tmp_path, "etcd", member_count=5) as cluster:
        restore_snapshot = await take_snapshot(cluster, 0)
        cluster.kill_members(3, 4)
        await append_payloads(cluster)
        cluster.kill_members(0, 1, 2)
        restore_snapshot()
        shutil.rmtree(cluster.configs[1].data_directory)
        cluster.start_members(0, 1, 3, 4)
        await wait_until_async(lambda: len(list_running_members()) >= 2)
        with pytest.raises(LogUnavailableError):
            await cluster.open_client(operation_timeout_s=3).get_end_position()
        cluster.start_members(2)
        await cluster.wait_for_voters(0, 2, 3, 4)
        assert await read_payloads(cluster, 0) == PAYLOADS


async def test_three_of_five_members_restart_beside_two_lost_disks(tmp_path):
    async with LogCluster(tmp_path, "etcd", member_count=5) as cluster:
        await append_payloads(cluster)
        cluster.kill_members(*cluster.indices)
        for config in cluster.configs[3:]:
            shutil.rmtree(config.data_directory)
        cluster.start_members(*cluster.indices)
        await cluster.wait_for_voters(0, 1, 2)
        assert await read_payloads(cluster, 0) == PAYLOADS


async def test_member_whose_port_is_in_use_keeps_its_data_and_its_vote(cluster):
    async def list_voter_ids():
        response = await cluster.call_member(1, messages.MemberListRequest())
        return {member.ID for member in response.members if not member.isLearner}

    await append_payloads(cluster)
    voter_ids = await list_voter_ids()
    cluster.kill_members(0)
    with socket.create_server(parse_address(cluster.peers[0].peer_address)):
        cluster.start_members(0)
        await wait_until_async(lambda: cluster.processes[0].poll() is not None)
    assert await list_voter_ids() == voter_ids
    assert "address already in use" in cluster.read_output(0).splitlines()[-1]
    cluster.start_members(0)
    assert await read_payloads(cluster, 0) == PAYLOADS
    assert await list_voter_ids() == voter_ids


async def test_start_needs_no_space_in_the_state_directory(cluster, monkeypatch):
    def fail_for_lack_of_space(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    await append_payloads(cluster)
    await read_payloads(cluster, 0)
    cluster.kill_members(0)
    config, etcd = cluster.configs[0], find_or_install_etcd()
    paths = set(config.state_directory.iterdir())
    monkeypatch.setattr(os, "mkdir", fail_for_lack_of_space)
    monkeypatch.setattr(crl, "write_file_atomically", fail_for_lack_of_space)
    crl.write_crl(config, RevocationSet(config.tls.ca_path))
    assert (await raft_log.read_log_end(config, etcd.path)).last_index > len(PAYLOADS)
    assert set(config.state_directory.iterdir()) == paths


async def test_reading_the_log_end_deletes_only_the_sockets_of_etcd(tmp_path, monkeypatch):
    monkeypatch.setattr(raft_log, "_run_isolated_etcd", AsyncMock())
    monkeypatch.chdir(tmp_path)
    for name in ("localhost:1", "localhost:2", "operator.sock"):
        with socket.socket(socket.AF_UNIX) as listener:
            listener.bind(name)
    await raft_log.try_reading_log_end(SimpleNamespace(state_directory=tmp_path), tmp_path / "etcd")
    assert [path.name for path in tmp_path.iterdir()] == ["operator.sock"]
