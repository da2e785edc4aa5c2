"""The OrderedLog contract, checked against real members of both back ends."""

import asyncio
import contextlib
import random
import signal
import time

import msgspec
import pytest

from tests.log.harness import TIMEOUT_S, LogCluster, WriteLoad, read_records, retry_until_available
from venire.log.buffer import MAX_BUFFER_SIZE_BYTES
from venire.log.interface import (
    MAX_RECORD_SIZE_BYTES,
    LogError,
    LogTrimmedError,
    LogUnavailableError,
    RecordTooLargeError,
)
from venire.log.messages import WriteId
from venire.transport.authority import create_authority, issue_tls_files


@pytest.fixture(params=["embedded", "etcd"])
def backend(request):
    return request.param


@pytest.fixture
async def cluster(backend, tmp_path):
    async with LogCluster(tmp_path, backend) as cluster:
        yield cluster


async def test_appends_that_begin_together_keep_their_order_across_writes(cluster):
    payloads = [bytes([index]) * (MAX_RECORD_SIZE_BYTES if index % 2 else 1) for index in range(12)]
    await asyncio.gather(*map(cluster.log.append, payloads))
    assert [record.data[0] for record in await read_records(cluster.log)] == list(range(12))


async def test_last_record_of_a_write_is_never_deferred(cluster, backend):
    await asyncio.gather(*map(cluster.log.append, [b"a", b"b", b"c"]))
    records = await read_records(cluster.log)
    assert [record.is_deferred for record in records] == [backend == "etcd"] * 2 + [False]
    assert await read_records(cluster.log, records[0].position) == records[1:]


async def test_records_of_every_size_are_delivered_in_order(cluster):
    log = cluster.log
    assert await log.get_end_position() == 0
    payloads = [b"", b"same", b"same", random.Random(0).randbytes(MAX_RECORD_SIZE_BYTES), b"last"]
    end_positions = []
    for payload in payloads:
        await log.append(payload)
        end_positions.append(await cluster.open_client().get_end_position())
    with pytest.raises(RecordTooLargeError):
        await log.append(bytes(MAX_RECORD_SIZE_BYTES + 1))
    records = await read_records(log)
    assert [record.data for record in records] == payloads
    assert [record.position for record in records] == end_positions == sorted(set(end_positions))
    assert await read_records(log, records[1].position) == records[2:]
    # A position need not be that of a record.
    assert await read_records(log, records[2].position - 1) == records[2:]
    await cluster.signer_log.trim(records[2].position - 1)
    assert await read_records(log, records[2].position - 1) == records[2:]


async def test_concurrent_appends_have_one_order_for_live_and_late_subscribers(cluster):
    payloads = [b"%d" % index for index in range(1200)]
    async with WriteLoad(cluster) as load:
        await asyncio.gather(*map(cluster.log.append, payloads))
    assert {record.data for record in load.received} >= set(payloads)
    # Concurrent appends share a write. A position inside one is as valid as any other.
    records = await read_records(cluster.log)
    for index in range(700, 703):
        await cluster.signer_log.trim(records[index].position)
        remaining = await read_records(cluster.log, records[index].position)
        assert remaining[:300] == records[index + 1 : index + 301]


async def test_subscriber_catches_up_on_a_long_backlog(cluster):
    payloads = [b"%d" % index for index in range(600)]
    for payload in payloads:
        await cluster.log.append(payload)
    large_payloads = [bytes(MAX_RECORD_SIZE_BYTES - 1)] * 4
    await asyncio.gather(*map(cluster.log.append, large_payloads))
    assert [record.data for record in await read_records(cluster.log)] == payloads + large_payloads


async def test_trim_keeps_later_records_and_the_end_position(cluster):
    log = cluster.log
    await cluster.signer_log.trim(5)
    for index in range(10):
        await log.append(b"%d" % index)
    records = await read_records(log)
    for index in (5, 5, 2):
        await cluster.signer_log.trim(records[index].position)
    assert await read_records(log, records[5].position) == records[6:]
    with pytest.raises(LogTrimmedError) as raised:
        await read_records(log, records[3].position)
    assert raised.value.trimmed_position == records[5].position

    await cluster.signer_log.trim(records[-1].position + 100)
    cluster.kill_members(*cluster.indices)
    cluster.start_members(*cluster.indices)
    assert await log.get_end_position() == records[-1].position
    await log.append(b"next")
    assert [record.data for record in await read_records(log, records[-1].position)] == [b"next"]


async def test_slow_subscriber_buffers_a_bounded_amount_and_misses_nothing(cluster):
    log = cluster.log
    payloads = [bytes([index]) * (256 << 10) for index in range(128)]
    await log.append(b"first")
    async with contextlib.aclosing(log.subscribe(0)) as batches:
        await anext(batches)
        for payload in payloads:
            await log.append(payload)
        records = await anext(batches)
        assert sum(len(record.data) for record in records) <= 2 * MAX_BUFFER_SIZE_BYTES
        while len(records) < len(payloads):
            records += await anext(batches)
        assert [record.data for record in records] == payloads
        await log.close()
        with pytest.raises(LogError, match="closed"):
            await anext(batches)


async def test_pause_and_crash_of_all_members_lose_and_repeat_nothing(cluster):
    async with WriteLoad(cluster) as load:
        cluster.signal_members(signal.SIGSTOP, *cluster.indices)
        with pytest.raises(LogUnavailableError):
            await cluster.open_client(operation_timeout_s=0.5).get_end_position()
        cluster.signal_members(signal.SIGCONT, *cluster.indices)
        await load.wait_for_progress()
        cluster.kill_members(*cluster.indices)
        with pytest.raises(LogUnavailableError, match=cluster.configs[0].listen_address):
            await cluster.open_client(operation_timeout_s=0.2).append(b"unavailable")
        cluster.start_members(*cluster.indices)
    assert not any("fenced" in cluster.read_output(index) for index in cluster.indices)


async def test_repeated_attempt_is_ignored_even_after_a_trim(cluster):
    async def send_writes(log):
        await log._send_write(WriteId(b"writer", 0), [b"first"], time.monotonic() + TIMEOUT_S)
        await log._send_write(
            WriteId(b"writer", 1), [b"second", b"third"], time.monotonic() + TIMEOUT_S
        )

    await send_writes(cluster.log)
    end_position = await cluster.log.get_end_position()
    await cluster.signer_log.trim(end_position)
    for config in cluster.configs:
        await send_writes(cluster.open_client(addresses=(config.listen_address,)))
    assert await cluster.log.get_end_position() == end_position


async def test_exceeded_quota_stops_appends_until_a_trim(backend, tmp_path):
    async with LogCluster(tmp_path, backend, quota_size_bytes=4 << 20) as cluster:
        # No gateway can fill the log alone.
        logs = [
            cluster.open_named_client("gateway", f"filler-{index}", operation_timeout_s=2)
            for index in range(24)
        ]
        acknowledged, unconfirmed = [], set()
        for index in range(1000):
            payload, log = index.to_bytes(2) * (32 << 10), logs[index % len(logs)]
            try:
                await log.append(payload)
                acknowledged.append(payload)
            except LogUnavailableError as error:
                # On a slow machine an append can also time out below the quota.
                unconfirmed.add(payload)
                if "space exceeded" in str(error):
                    break
        else:
            pytest.fail("no append exceeded the quota")
        records = await read_records(log)
        assert [record.data for record in records if record.data not in unconfirmed] == acknowledged
        await retry_until_available(cluster.signer_log.trim, records[-1].position)
        await retry_until_available(log.append, b"resumed")
        # An unconfirmed append may take effect at any later time, but at most once.
        new_payloads = [record.data for record in await read_records(log, records[-1].position)]
        assert set(new_payloads) - unconfirmed == {b"resumed"}
        all_payloads = [record.data for record in records] + new_payloads
        assert max(map(all_payloads.count, unconfirmed)) <= 1


async def test_client_with_a_certificate_of_another_authority_is_rejected(cluster, tmp_path):
    tls = issue_tls_files(create_authority(), tmp_path / "other", role="gateway", name="other")
    tls = msgspec.structs.replace(tls, ca_path=cluster.client_tls.ca_path)
    with pytest.raises(LogUnavailableError):
        await cluster.open_client(tls, operation_timeout_s=0.5).append(b"rejected")
    assert await cluster.log.get_end_position() == 0
