"""Stored records with a flipped bit, and records of releases that stored no checksums."""

import asyncio
import contextlib
import os
import signal
import sqlite3
from types import SimpleNamespace

import pytest

from tests.log.harness import TIMEOUT_S, LogCluster, read_records
from tests.support.waiting import wait_until_async
from venire.log.embedded.store import LogStore
from venire.log.etcd.channel import messages
from venire.log.etcd.layout import RECORD_KEY, encode_batch
from venire.log.interface import LogTrimmedError
from venire.runtime import cancel_tasks
from venire.signer.signer import Signer

PAYLOADS = [b"first", b"stored record 0", b"last"]
VERSION_1_DATABASE = """
CREATE TABLE records (position INTEGER PRIMARY KEY, data BLOB NOT NULL);
CREATE TABLE writers (id BLOB PRIMARY KEY, sequence_number INTEGER NOT NULL) WITHOUT ROWID;
CREATE TABLE trimmed (position INTEGER NOT NULL);
INSERT INTO trimmed VALUES (6);
INSERT INTO records VALUES (7, CAST('old' AS BLOB));
PRAGMA user_version = 1;
"""


def flip_bit(path):
    content = path.read_bytes()
    assert PAYLOADS[1] in content
    with path.open("r+b") as file:
        os.pwrite(file.fileno(), content.replace(PAYLOADS[1], b"stored record 1"), 0)


def test_database_of_format_1_is_migrated(tmp_path):
    path = tmp_path / "log.sqlite"
    with contextlib.closing(sqlite3.connect(path)) as database:
        database.executescript(VERSION_1_DATABASE)
    with contextlib.closing(LogStore(path, quota_size_bytes=1 << 20)) as store:
        store.append_records([(None, [b"new"])])
    with contextlib.closing(LogStore(path, quota_size_bytes=1 << 20)) as store:
        assert [(item.position, item.data) for item in store.read_batch(6)] == [
            (7, b"old"),
            (8, b"new"),
        ]


async def test_embedded_member_reports_a_damaged_record_as_trimmed(tmp_path):
    async with LogCluster(tmp_path, "embedded") as cluster:
        for payload in PAYLOADS:
            await cluster.log.append(payload)
        cluster.signal_members(signal.SIGTERM, 0)
        cluster.processes[0].wait(TIMEOUT_S)
        flip_bit(cluster.configs[0].data_directory / "log.sqlite")
        cluster.start_members(0)
        batches = cluster.log.subscribe(0)
        assert [record.data for record in await anext(batches)] == PAYLOADS[:1]
        with pytest.raises(LogTrimmedError) as error:
            await asyncio.wait_for(anext(batches), TIMEOUT_S)
        records = await read_records(cluster.log, error.value.trimmed_position)
        assert [record.data for record in records] == PAYLOADS[2:]


async def test_client_reads_a_damaged_batch_from_another_etcd_member(tmp_path):
    async with LogCluster(tmp_path, "etcd") as cluster:
        for payload in PAYLOADS:
            await cluster.log.append(payload)
        await cluster.wait_for_voters(0)
        cluster.signal_members(signal.SIGTERM, 0)
        cluster.processes[0].wait(TIMEOUT_S)
        flip_bit(cluster.configs[0].data_directory / "member/snap/db")
        cluster.start_members(0)
        await cluster.wait_for_voters(0)
        log = cluster.open_client()
        await wait_until_async(lambda: not any(log.find_member_errors().values()))
        for member in log._members._members:
            member.penalty_end_s = 0
            member.connection.round_trip_ms = 0 if member.get_name() == "log-0" else 100
        log._members._select_route()
        assert [record.data for record in await read_records(log)] == PAYLOADS
        direct_log = cluster.open_client(addresses=(cluster.configs[0].listen_address,))
        reader = asyncio.create_task(read_records(direct_log))
        await wait_until_async(lambda: reader.done() or "checksum" in cluster.read_output(0))
        assert reader.cancel()


async def test_batches_of_members_without_checksums_are_read(tmp_path):
    async with LogCluster(tmp_path, "etcd") as cluster:
        batches, live_records = cluster.log.subscribe(0), []
        for payload in PAYLOADS:
            request = messages.PutRequest(key=RECORD_KEY, value=encode_batch([b"old"]))
            await cluster.call_member(0, request)
            await cluster.log.append(payload)
            live_records += await anext(batches)
        while live_records[-1].data != PAYLOADS[-1]:
            live_records += await asyncio.wait_for(anext(batches), TIMEOUT_S)
        expected = [data for payload in PAYLOADS for data in (b"old", payload)]
        assert [record.data for record in live_records] == expected
        assert await read_records(cluster.open_client()) == live_records


async def test_signer_does_not_need_its_last_applied_record_again():
    async def subscribe(after_position):
        if after_position < 7:
            raise LogTrimmedError(after_position=after_position, trimmed_position=7)
        yield [after_position + 1]
        await asyncio.Event().wait()

    batches = asyncio.Queue()
    signer = SimpleNamespace(
        log=SimpleNamespace(subscribe=subscribe),
        ledger=SimpleNamespace(position=7),
        _records=[],
        _get_subscription_position=lambda: Signer._get_subscription_position(signer),
        _handle_records=batches.put,
    )
    task = asyncio.create_task(Signer._follow_log(signer))
    assert await asyncio.wait_for(batches.get(), TIMEOUT_S) == [8]
    await cancel_tasks(task)
