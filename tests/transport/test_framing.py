import asyncio
import random
import socket
from unittest.mock import Mock

import msgspec
import pytest

from tests.transport.peers import (
    MAX_BUFFER_SIZE_BYTES,
    MAX_FRAME_SIZE_BYTES,
    RecordingConnection,
    open_connection,
    start_server,
)
from venire.errors import VenireError
from venire.transport.framing import encode_frame
from venire.transport.tls import create_client_context, create_server_context


@pytest.fixture
async def connection():
    connection = RecordingConnection()
    connection.connection_made(Mock(asyncio.Transport))
    return connection


@pytest.mark.parametrize("max_chunk_size", [1, 3, 7, 1000, 1 << 20])
async def test_frames_survive_any_fragmentation(connection, max_chunk_size):
    generator = random.Random(0)
    payloads = [generator.randbytes(size) for size in (0, 1, 4, MAX_FRAME_SIZE_BYTES, 5, 0, 0)]
    stream = b"".join(map(encode_frame, payloads))
    offset = 0
    while offset < len(stream):
        chunk_size = generator.randint(1, max_chunk_size)
        connection.data_received(stream[offset : offset + chunk_size])
        offset += chunk_size
    assert connection.payloads == payloads


async def test_oversized_prefix_aborts_before_the_payload_arrives(connection):
    connection.data_received(encode_frame(b"valid") + (MAX_FRAME_SIZE_BYTES + 1).to_bytes(4))
    connection.transport.abort.assert_called_once()
    assert connection.payloads == [b"valid"]
    assert not connection.send_frame(encode_frame(b"late"))


async def test_raised_limit_applies_to_the_rest_of_the_chunk(connection):
    def raise_limit(payload):
        connection.payloads.append(payload)
        connection.max_frame_size_bytes = 100

    connection.max_frame_size_bytes = 5
    connection.handle_frame = raise_limit
    connection.data_received(encode_frame(b"hello") + encode_frame(bytes(100)))
    assert connection.payloads == [b"hello", bytes(100)]


@pytest.mark.parametrize("error_type", [VenireError, msgspec.DecodeError, msgspec.ValidationError])
async def test_invalid_payload_aborts_and_stops_delivery(connection, error_type):
    connection.handle_frame = Mock(side_effect=error_type)
    connection.data_received(2 * encode_frame(b"invalid"))
    connection.handle_frame.assert_called_once()
    connection.transport.abort.assert_called_once()


async def test_paused_peer_costs_a_bounded_buffer(server_files, client_files):
    context = create_server_context(server_files, require_client_certificate=True)
    async with (
        start_server(context) as (port, connections),
        open_connection(port, create_client_context(client_files)) as receiver,
    ):
        sender = await connections.get()
        for peer, option in ((sender, socket.SO_SNDBUF), (receiver, socket.SO_RCVBUF)):
            peer.transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, option, 1 << 17)
        receiver.transport.pause_reading()
        accepted = []
        for index in range(1000):
            payload = index.to_bytes(2) * 5000
            if sender.send_frame(encode_frame(payload)):
                accepted.append(payload)
            await asyncio.sleep(0)
        # The kernel's buffers and the receiver's TLS layer hold up to 1 MiB more.
        assert sum(map(len, accepted)) <= MAX_BUFFER_SIZE_BYTES + (1 << 20)

        receiver.transport.resume_reading()
        await sender.drain()
        assert sender.send_frame(encode_frame(b"last"))
        sender.close()
        await receiver.wait_closed()
        assert receiver.payloads == [*accepted, b"last"]
