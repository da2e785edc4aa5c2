"""No gateway, and no minority of signers, can trim or monopolize the log."""

import asyncio
import contextlib
import time

import pytest

from tests.log.harness import TIMEOUT_S, LogCluster, read_records, retry_until_available
from venire.log.interface import LogTrimmedError, LogUnavailableError
from venire.log.messages import WriteId
from venire.log.quota import MAX_UNREAD_COST_MS
from venire.protocol.entries import Sync, encode_record, estimate_record_cost

pytestmark = pytest.mark.parametrize("backend", ["embedded", "etcd"])


async def append_until_blocked(log, data, expected_cause, *, max_record_count):
    """Return the number of acknowledged records."""
    for record_count in range(max_record_count):
        try:
            await log.append(data)
        except LogUnavailableError as error:
            if expected_cause in str(error):
                return record_count
    pytest.fail(f"{max_record_count=} appends did not fail with {expected_cause=}")


async def test_trim_needs_a_threshold_of_signers(backend, tmp_path):
    async with LogCluster(tmp_path, backend, signer_count=5) as cluster:
        addresses = (cluster.configs[0].listen_address,)
        gateway = cluster.open_client(addresses=addresses)
        signers = [
            cluster.open_named_client("signer", f"signer-{index}", addresses=addresses)
            for index in range(3)
        ]
        for index in range(10):
            await gateway.append(b"%d" % index)
        records = await read_records(gateway)
        for log in (gateway, signers[0], signers[1], signers[1]):
            await log.trim(1 << 60)
        assert await read_records(gateway) == records
        await signers[2].trim(records[4].position)
        assert await read_records(gateway, records[4].position) == records[5:]
        with pytest.raises(LogTrimmedError):
            await read_records(gateway)


async def test_one_gateway_fills_at_most_half_of_the_log(backend, tmp_path):
    async with LogCluster(tmp_path, backend, quota_size_bytes=12 << 20) as cluster:
        data, record_count = bytes(128 << 10), 0
        for config in cluster.configs:
            addresses = (config.listen_address,)
            log = cluster.open_client(operation_timeout_s=1, addresses=addresses)
            record_count += await append_until_blocked(log, data, "share", max_record_count=60)
        assert record_count * len(data) == 6 << 20
        await cluster.open_named_client("gateway", "gateway-1").append(data)
        signer = cluster.open_named_client("signer", "signer-0", addresses=addresses)
        await signer.trim(await cluster.log.get_end_position())
        await retry_until_available(log.append, data)


async def test_costly_write_of_an_old_gateway_is_stored_and_followed_by_a_pause(backend, tmp_path):
    async with LogCluster(tmp_path, backend) as cluster:
        log = cluster.open_client(addresses=(cluster.configs[0].listen_address,))
        records = [encode_record(Sync(bytes(32)))] * 50
        start_s, excess_ms = (
            time.monotonic(),
            sum(map(estimate_record_cost, records)) - MAX_UNREAD_COST_MS,
        )
        await log._send_write(WriteId(b"writer", 0), records, time.monotonic() + TIMEOUT_S)
        await log.append(b"next")
        assert time.monotonic() - start_s > 10 * excess_ms / 1000 > 0
        assert [record.data for record in await read_records(log)] == [*records, b"next"]


async def test_gateway_waits_while_the_signers_have_not_read_its_records(backend, tmp_path):
    async with LogCluster(tmp_path, backend) as cluster:
        addresses = (cluster.configs[0].listen_address,)
        log = cluster.open_client(operation_timeout_s=1, addresses=addresses)
        await cluster.log.append(b"first")
        async with contextlib.aclosing(cluster.signer_log.subscribe(0)) as batches:
            await anext(batches)
            max_record_count = 20 * MAX_UNREAD_COST_MS
            await append_until_blocked(log, b"", "have not read", max_record_count=max_record_count)
            await cluster.open_named_client("gateway", "gateway-1").append(b"unaffected")
            append = asyncio.create_task(retry_until_available(log.append, b"resumed"))
            async for records in batches:
                if any(record.data == b"resumed" for record in records):
                    break
            await append
