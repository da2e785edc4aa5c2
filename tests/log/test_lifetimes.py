"""The lifetimes of writes, writer IDs, connections and the client's tasks."""

import asyncio
import contextlib
import signal
from unittest.mock import MagicMock

import psutil
import pytest

from tests.log.harness import TIMEOUT_S, LogCluster, read_records
from tests.support.waiting import wait_until_async
from venire.log import messages, writers
from venire.log.access import ClientAccess
from venire.log.connections import CallConnection
from venire.log.embedded.backend import EmbeddedBackend
from venire.log.embedded.end_position import EndPositionFile
from venire.log.embedded.store import LogStore
from venire.log.etcd.backend import EtcdBackend
from venire.log.etcd.channel import create_channel_context
from venire.log.etcd.channel import messages as etcd_messages
from venire.log.etcd.local import LocalEtcd
from venire.log.failover import MemberPool
from venire.log.interface import LogError, LogUnavailableError
from venire.log.messages import WriteId
from venire.log.transfer_timeouts import TransferTimeouts
from venire.runtime import cancel_tasks
from venire.transport.messaging import PeerError


async def read_payloads(log):
    return [record.data for record in await read_records(log)]


async def append_until_success(log, data):
    async with asyncio.timeout(TIMEOUT_S):
        while True:
            with contextlib.suppress(LogUnavailableError):
                return await log.append(data)


@pytest.mark.parametrize("fault", ["crash", "pause"])
async def test_append_that_timed_out_is_not_applied_after_the_outage(tmp_path, fault):
    async with LogCluster(tmp_path, "embedded") as cluster:
        log = cluster.open_client(operation_timeout_s=1, max_concurrent_writes=1)
        await wait_until_async(lambda: not any(log.find_member_errors().values()))
        if fault == "crash":
            cluster.kill_members(0)
        else:
            cluster.signal_members(signal.SIGSTOP, 0)
            member = psutil.Process(cluster.processes[0].pid)
            await wait_until_async(lambda: member.status() == psutil.STATUS_STOPPED)
        with pytest.raises(LogUnavailableError):
            await log.append(b"late")
        await asyncio.sleep(0.05)
        if fault == "crash":
            cluster.start_members(0)
        else:
            cluster.signal_members(signal.SIGCONT, 0)
        await append_until_success(log, b"next")
        assert set(await read_payloads(cluster.log)) == {b"next"}


async def test_failure_of_a_background_task_ends_subscriptions_and_calls(tmp_path, monkeypatch):
    async def fail_on_event(pool):
        await failure_event.wait()
        raise ZeroDivisionError

    async with LogCluster(tmp_path, "embedded") as cluster:
        await cluster.log.append(b"first")
        failure_event = asyncio.Event()
        monkeypatch.setattr(MemberPool, "_check_members", fail_on_event)
        log = cluster.open_client(operation_timeout_s=0.2)
        batches = log.subscribe(0)
        await anext(batches)
        failure_event.set()
        with pytest.raises(LogError, match="closed"):
            await asyncio.wait_for(anext(batches), TIMEOUT_S)
        with pytest.raises(LogError, match="ZeroDivisionError"):
            await log.append(b"second")


async def test_client_replaces_a_writer_id_after_the_idle_time(tmp_path, monkeypatch):
    async with LogCluster(tmp_path, "embedded") as cluster:
        log = cluster.open_client(max_concurrent_writes=1)
        for idle_time_s in (600, 600, -1, -1):
            monkeypatch.setattr(messages, "MAX_WRITER_IDLE_TIME_S", idle_time_s)
            await log.append(b"record")
    with contextlib.closing(open_store(cluster.configs[0].data_directory)) as store:
        assert sorted(store.read_writer_counters(10).values()) == [0, 2]


def open_store(directory):
    return LogStore(directory / "log.sqlite", quota_size_bytes=1 << 30)


@pytest.fixture(params=["embedded", "etcd"])
async def backend(request, tmp_path):
    if request.param == "embedded":
        with (
            contextlib.closing(open_store(tmp_path)) as store,
            contextlib.closing(EndPositionFile(tmp_path)) as end_position_file,
        ):
            yield EmbeddedBackend(store, end_position_file)
        return
    async with LogCluster(tmp_path, "etcd") as cluster:
        backend = EtcdBackend(cluster.configs[0], create_channel_context(cluster.configs[0].tls))
        task = asyncio.create_task(backend.run())
        yield backend
        await cancel_tasks(task)


async def test_only_idle_writers_are_deleted(backend, monkeypatch):
    async def write_between_collections(duration_s):
        await intervals.put(None)
        await intervals.join()

    idle_id, busy_id = b"\xff" * 16, b"busy"
    for writer_id in (idle_id, busy_id):
        await backend.write_records(WriteId(writer_id, 0), [b"record"])
    intervals = asyncio.Queue()
    monkeypatch.setattr(writers, "asyncio", type("Clock", (), {"sleep": write_between_collections}))
    collector = asyncio.create_task(writers.collect_writers(backend))
    await intervals.get()
    await backend.write_records(WriteId(busy_id, 1), [b"record"])
    intervals.task_done()
    await intervals.get()
    await cancel_tasks(collector)

    position = await backend.write_records(None, [b"clock reading"])
    assert list(await backend.read_writer_counters()) == [busy_id]
    await backend.write_records(WriteId(busy_id, 1), [b"repeated"])
    assert await backend.read_end_position() == position


@pytest.mark.parametrize("backend", ["etcd"], indirect=True)
async def test_write_with_a_deleted_counter_is_not_acknowledged(backend):
    with pytest.raises(TimeoutError, match="deleted"):
        await backend.write_records(WriteId(b"deleted", 5), [b"record"])
    assert await backend.read_end_position() == 0


async def test_connection_to_etcd_is_replaced_after_its_last_stream_id(tmp_path):
    async with LogCluster(tmp_path, "etcd") as cluster, asyncio.timeout(TIMEOUT_S):
        etcd = LocalEtcd(cluster.configs[0], create_channel_context(cluster.configs[0].tls))
        with contextlib.closing(etcd.channel):
            expected = await etcd.send_request(etcd_messages.StatusRequest())
            connection = etcd.channel._channel._protocol.connection._connection
            connection.highest_outbound_stream_id = 2**31 - 5
            for _ in range(5):
                status = await etcd.send_request(etcd_messages.StatusRequest())
                assert status.header.member_id == expected.header.member_id


async def test_append_on_a_new_connection_waits_for_the_clock_of_its_member():
    """Without a deadline, a write that is repeated over a slow link is applied however late."""
    connection = CallConnection(MagicMock(digest=b""), print, print, print, TransferTimeouts())
    sent_messages, transfer = [], messages.TransferState(0, 0)
    connection.is_open, connection.send_message = True, sent_messages.append
    async with asyncio.timeout(TIMEOUT_S) as expiry:
        connection.send_request(messages.Append(0, WriteId(b"writer", 0), [b"record"]), expiry)
        for _ in range(2):
            connection.handle_message(messages.Heartbeat(0, b"", "", False, 1_000, transfer))
    [append] = sent_messages
    assert 1_000 < append.expiry_ms <= 1_001 + 1_000 * TIMEOUT_S


async def test_member_and_client_of_an_older_release_are_named_as_such():
    connection = CallConnection(MagicMock(digest=b""), print, print, print, TransferTimeouts())
    with pytest.raises(PeerError, match="release older than"):
        connection.handle_message(messages.Heartbeat(0, b"", ""))
    append = messages.Append(0, WriteId(b"writer", 0), [b"record"])
    with pytest.raises(PeerError, match="release older than"):
        ClientAccess("gateway", "gateway-0").check_message(append, 0.0)
