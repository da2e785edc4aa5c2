"""Appends over a link on which one write takes longer than the operation's timeout."""

import asyncio
import contextlib
import time
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from tests.log.harness import TIMEOUT_S, LogCluster, read_records, retry_until_available
from tests.support.ports import allocate_address
from tests.support.waiting import wait_until_async
from venire.log import messages
from venire.log.connections import CallConnection
from venire.log.interface import MAX_RECORD_SIZE_BYTES, LogUnavailableError
from venire.log.server import _compute_timeout_s
from venire.log.transfer_timeouts import TransferTimeouts
from venire.transport.dialing import parse_address

CHUNK_SIZE_BYTES = 16 * 1024
# A record of the maximum size takes at least 8 s.
CHUNK_INTERVAL_S = 1 / 8
RECORD = bytes(MAX_RECORD_SIZE_BYTES)


class SlowUplink:
    """A TCP proxy that limits the rate toward the member."""

    def __init__(self, member_address):
        self.address = allocate_address()
        self.size_bytes = 0
        self.open_event = asyncio.Event()
        self.open_event.set()
        self._member_address = member_address

    async def forward_connection(self, reader, writer):
        member_reader, member_writer = await asyncio.open_connection(
            *parse_address(self._member_address)
        )
        with contextlib.closing(writer), contextlib.closing(member_writer):
            await asyncio.gather(
                self._copy_requests(reader, member_writer),
                self._copy_replies(member_reader, writer),
                return_exceptions=True,
            )

    async def _copy_requests(self, reader, writer):
        while chunk := await reader.read(CHUNK_SIZE_BYTES):
            await self.open_event.wait()
            writer.write(chunk)
            self.size_bytes += len(chunk)
            await asyncio.sleep(CHUNK_INTERVAL_S * len(chunk) / CHUNK_SIZE_BYTES)

    async def _copy_replies(self, reader, writer):
        while chunk := await reader.read(CHUNK_SIZE_BYTES):
            writer.write(chunk)


@pytest.fixture
async def network(tmp_path):
    async with LogCluster(tmp_path, "embedded") as cluster:
        link = SlowUplink(cluster.configs[0].listen_address)
        # The proxy buffers all writes, so that TCP_USER_TIMEOUT ends no stalled connection.
        server = await asyncio.start_server(
            link.forward_connection, *parse_address(link.address), limit=4 * len(RECORD)
        )
        with contextlib.closing(server):
            log = cluster.open_client(
                addresses=(link.address,), operation_timeout_s=7, attempt_timeout_s=1.2
            )
            await wait_until_async(lambda: not any(log.find_member_errors().values()))
            yield cluster, link, log


async def test_write_that_makes_progress_is_sent_once_and_applied(network):
    cluster, link, log = network
    await log.append(RECORD)
    await log.get_end_position()  # It follows any repetition of the write.
    assert [record.data for record in await read_records(cluster.log)] == [RECORD]
    assert link.size_bytes < 2 * len(RECORD)


async def test_write_that_stalls_times_out_and_is_not_applied(network):
    cluster, link, log = network
    append = asyncio.create_task(log.append(RECORD))
    await wait_until_async(lambda: link.size_bytes > len(RECORD) // 4)
    link.open_event.clear()
    with pytest.raises(LogUnavailableError):
        await asyncio.wait_for(append, TIMEOUT_S)
    await asyncio.sleep(1)
    link.open_event.set()
    await retry_until_available(log.get_end_position)  # It follows the write and its repetitions.
    assert link.size_bytes > len(RECORD)
    assert await cluster.log.get_end_position() == 0


async def test_client_leaves_a_slow_link_for_a_fast_one(network):
    cluster, link, _ = network
    log = cluster.open_client(
        addresses=(link.address, cluster.configs[0].listen_address), attempt_timeout_s=1.0
    )
    pool = log._members
    await wait_until_async(lambda: all(item.connection.has_heartbeat for item in pool._members))
    for member in pool._members:
        member.penalty_end_s = 0
        member.connection.round_trip_ms = 0 if member.address == link.address else 100
    pool._select_route()
    route_change = pool._route_change
    await log.append(RECORD)
    assert route_change.done()


async def test_resent_write_carries_its_extension():
    timeouts, state = TransferTimeouts(), messages.TransferState(0, 0)
    connection = CallConnection(Mock(), Mock(), Mock(), Mock(), timeouts)
    connection.send_message, connection.has_heartbeat = Mock(), True
    now_s = connection._heartbeat_s = asyncio.get_running_loop().time()
    # By the member's clock, the original deadline has passed.
    connection.heartbeat = Mock(monotonic_ms=int(1000 * time.monotonic()) - 101_000, transfer=state)
    async with timeouts.limit_transfer(now_s + 100) as expiry:
        timeouts.handle_states(state, messages.TransferState(1_000_000, 0))
        connection.send_request(messages.Append(1, messages.WriteId(bytes(16), 0), [b"a"]), expiry)
    (request,) = connection.send_message.call_args.args
    assert _compute_timeout_s(request, state) > 0
    with pytest.raises(TimeoutError):
        _compute_timeout_s(replace(request, extension_ms=0), state)
