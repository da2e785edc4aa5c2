"""Connections that share their TLS buffers stay independent."""

import asyncio
import contextlib
import gc
import random
import socket
import ssl
import weakref

import pytest

from tests.support.waiting import wait_until_async
from tests.transport.peers import MAX_BUFFER_SIZE_BYTES, MAX_FRAME_SIZE_BYTES, RecordingConnection
from venire.runtime import cancel_tasks
from venire.transport.framing import encode_frame
from venire.transport.tls import create_client_context, create_server_context
from venire.transport.tls_stream import accept_tls, connect_tls


class ManualClient:
    """A TLS client whose ciphertext the test sends. `server` is the other end."""

    def __init__(self, client_socket, context):
        self.server = RecordingConnection()
        self.socket = client_socket
        self.socket.setblocking(False)
        self.incoming, self.outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self.ssl_object = context.wrap_bio(self.incoming, self.outgoing, False, "gateway.venire")

    async def start_handshake(self):
        """Leave the client's Finished message in `outgoing`."""
        while True:
            with contextlib.suppress(ssl.SSLWantReadError):
                return self.ssl_object.do_handshake()
            await self.send_bytes(self.outgoing.read())
            await self._receive_bytes()

    def encrypt_frame(self, payload):
        self.ssl_object.write(encode_frame(payload))
        return self.outgoing.read()

    async def send_bytes(self, data):
        await asyncio.get_running_loop().sock_sendall(self.socket, data)
        await asyncio.sleep(0)

    async def read_until_close_notify(self):
        chunks = []
        while not chunks or chunks[-1]:
            try:
                chunks.append(self.ssl_object.read(1 << 14))
            except ssl.SSLWantReadError:
                await self._receive_bytes()
        return b"".join(chunks)

    async def _receive_bytes(self):
        assert self.incoming.write(await asyncio.get_running_loop().sock_recv(self.socket, 1 << 16))


@pytest.fixture
async def create_client(server_files, client_files):
    async def create_client():
        client_socket, server_socket = socket.socketpair()
        client = ManualClient(stack.enter_context(client_socket), client_context)
        stack.callback(client.server.abort)
        client.accept_task = asyncio.create_task(accept_tls(client.server, server_socket, context))
        await client.start_handshake()
        return client

    context = create_server_context(server_files, require_client_certificate=True)
    client_context = create_client_context(client_files)
    with contextlib.ExitStack() as stack:
        yield create_client


@pytest.mark.parametrize("max_chunk_size", [7, 1500, 40_000])
async def test_interleaved_partial_records_reach_their_connections(create_client, max_chunk_size):
    generator = random.Random(0)
    sizes = (0, 1, min(100 * max_chunk_size, MAX_FRAME_SIZE_BYTES), 5)
    expected = {await create_client(): list(map(generator.randbytes, sizes)) for _ in range(4)}
    streams = {client: b"".join(map(client.encrypt_frame, expected[client])) for client in expected}
    while any(streams.values()):
        for client, stream in streams.items():
            chunk_size = generator.randint(1, max_chunk_size)
            await client.send_bytes(stream[:chunk_size])
            streams[client] = stream[chunk_size:]
    await wait_until_async(lambda: all(len(client.server.payloads) == 4 for client in expected))
    assert {client: client.server.payloads for client in expected} == expected


@pytest.mark.parametrize("is_established", [False, True])
async def test_corrupt_record_ends_only_its_own_connection(create_client, is_established):
    client, other = await create_client(), await create_client()
    if is_established:
        await client.send_bytes(client.outgoing.read())
        await client.accept_task
    ciphertext = bytearray(client.encrypt_frame(b"corrupt"))
    ciphertext[-1] ^= 1
    await client.send_bytes(ciphertext + client.encrypt_frame(b"trailing"))
    if is_established:
        await client.server.wait_closed()
    else:
        with pytest.raises(ssl.SSLError):
            await client.accept_task
    await other.send_bytes(other.encrypt_frame(b"request"))
    await other.accept_task
    assert (client.server.payloads, other.server.payloads) == ([], [b"request"])
    other.server.send_frame(encode_frame(b"response"))
    other.server.close()
    assert await other.read_until_close_notify() == encode_frame(b"response")


async def test_output_is_bounded_and_flushed_by_close(create_client):
    client = await create_client()
    await client.send_bytes(client.outgoing.read())
    await client.accept_task
    frame = encode_frame(bytes(100_000))
    frame_count = sum(client.server.send_frame(frame) for _ in range(100))
    assert 0 < client.server.transport.get_write_buffer_size() <= MAX_BUFFER_SIZE_BYTES
    client.server.close()
    await client.send_bytes(client.encrypt_frame(b"late"))
    assert await client.read_until_close_notify() == frame_count * frame
    assert client.server.payloads == []


async def test_closed_connection_is_freed_without_garbage_collection(create_client, request):
    gc.disable()
    request.addfinalizer(gc.enable)
    client = await create_client()
    client.ssl_object.write(encode_frame(b"last"))
    with contextlib.suppress(ssl.SSLWantReadError):
        client.ssl_object.unwrap()
    await client.send_bytes(client.outgoing.read())
    await client.server.wait_closed()
    assert client.server.payloads == [b"last"]
    assert client.server not in vars(client.server.transport).values()
    reference = weakref.ref(client.server.transport.get_extra_info("ssl_object"))
    del client.server.transport
    await wait_until_async(lambda: reference() is None)


@pytest.mark.parametrize("iteration_count", range(1, 10))
async def test_cancelled_connect_closes_its_socket(client_files, iteration_count, caplog):
    context, connection = create_client_context(client_files), RecordingConnection()
    with socket.create_server(("127.0.0.1", 0)) as server_socket:
        address = server_socket.getsockname()
        task = asyncio.create_task(connect_tls(connection, *address, context, "gateway.venire"))
        for _ in range(iteration_count):
            await asyncio.sleep(0)
        await cancel_tasks(task)
        reader, writer = await asyncio.open_connection(sock=server_socket.accept()[0])
        with contextlib.closing(writer):
            await asyncio.wait_for(reader.read(), 10)
    assert not connection.is_open
    assert caplog.records == []


async def test_close_timeout_does_not_retain_an_ended_connection():
    own_socket, peer_socket = socket.socketpair()
    with peer_socket:
        loop = asyncio.get_running_loop()
        connection = (await loop.connect_accepted_socket(RecordingConnection, own_socket))[1]
        connection.close(timeout_s=3600)
        await connection.wait_closed()
    reference = weakref.ref(connection)
    del connection
    gc.collect()
    assert reference() is None
