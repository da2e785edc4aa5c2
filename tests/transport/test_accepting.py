import asyncio
import contextlib
import select
import socket
import time

import pytest

from tests.support.waiting import wait_until_async
from tests.transport.peers import open_connection
from venire.runtime import run_until_first
from venire.transport import accepting
from venire.transport.framing import encode_frame
from venire.transport.tls import create_client_context, create_server_context

MAX_HANDSHAKE_COUNT = 3


class EchoConnection(accepting.AnonymousConnection):
    """Any frame authenticates its sender."""

    def __init__(self):
        super().__init__(max_frame_size_bytes=1024, max_buffer_size_bytes=1024)

    def handle_frame(self, payload):
        peer_socket = self.transport.get_extra_info("socket")
        assert peer_socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY)
        self.handshake_end_event.set()
        self.send_frame(encode_frame(payload))


@contextlib.asynccontextmanager
async def start_listener(server_files, *, handshake_timeout_s=60):
    """Yield the port, and a function that opens a TCP connection and returns its reader."""

    async def open_silent_connection(host="127.0.0.2"):
        reader, writer = await asyncio.open_connection(*address, local_addr=(host, 0))
        stack.callback(writer.close)
        return reader

    listener = accepting.Listener(
        EchoConnection,
        ssl_context=create_server_context(server_files, require_client_certificate=False),
        max_handshake_count=MAX_HANDSHAKE_COUNT,
        handshake_timeout_s=handshake_timeout_s,
    )
    server_sockets = list(accepting.open_server_sockets("127.0.0.1:0"))
    address = server_sockets[0].getsockname()
    async with asyncio.timeout(30), asyncio.TaskGroup() as group:
        with contextlib.ExitStack() as stack:
            stack.callback(group.create_task(listener.serve_sockets(server_sockets)).cancel)
            yield address[1], open_silent_connection


async def assert_echo(connection):
    connection.payloads.clear()
    connection.send_frame(encode_frame(b"hello"))
    while connection.is_open and not connection.payloads:
        await asyncio.sleep(0.005)
    assert connection.payloads == [b"hello"]


@pytest.mark.parametrize(
    "hosts", [["127.0.0.1"] * 4, ["127.0.0.2"] * 4, [f"127.0.1.{index}" for index in range(1, 5)]]
)
async def test_stalled_handshakes_are_bounded_and_exclude_nobody(server_files, client_files, hosts):
    async with start_listener(server_files) as (port, open_silent_connection):
        readers = [await open_silent_connection(host) for host in hosts]
        async with open_connection(port, create_client_context(client_files)) as connection:
            await assert_echo(connection)
        await wait_until_async(lambda: sum(not reader.at_eof() for reader in readers) == 2)


async def test_flood_of_one_host_replaces_only_its_own_handshakes(server_files, client_files):
    async with (
        start_listener(server_files) as (port, open_silent_connection),
        open_connection(port, create_client_context(client_files)) as connection,
    ):
        readers = [await open_silent_connection() for _ in range(30)]
        await wait_until_async(lambda: sum(not reader.at_eof() for reader in readers) == 2)
        await assert_echo(connection)


async def test_backlog_is_accepted_in_fewer_iterations_than_connections(server_files):
    async with start_listener(server_files) as (port, _), contextlib.AsyncExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_connection(("127.0.0.1", port), 5)) for _ in range(40)
        ]
        for _ in range(35):
            await asyncio.sleep(0)
        assert len(select.select(sockets, [], [], 5)[0]) == len(sockets) - MAX_HANDSHAKE_COUNT


async def test_authenticated_and_closed_connections_do_not_count(server_files, client_files):
    context = create_client_context(client_files)
    async with start_listener(server_files) as (port, _), contextlib.AsyncExitStack() as stack:
        for _ in range(2 * MAX_HANDSHAKE_COUNT):
            async with open_connection(port, context):
                pass
            await assert_echo(await stack.enter_async_context(open_connection(port, context)))


async def test_timeout_ends_only_unfinished_handshakes(server_files, client_files):
    context = create_client_context(client_files)
    async with (
        start_listener(server_files, handshake_timeout_s=1.5) as (port, open_silent_connection),
        open_connection(port, context) as authenticated,
    ):
        await assert_echo(authenticated)
        reader = await open_silent_connection()
        async with open_connection(port, context) as unauthenticated:
            await unauthenticated.wait_closed()
        assert await reader.read() == b""
        await assert_echo(authenticated)


async def test_exception_in_a_handshake_task_ends_only_its_connection(
    server_files, client_files, monkeypatch, caplog
):
    async def fail_once(protocol, peer_socket, context):
        if not failed_sockets:
            failed_sockets.append(peer_socket)
            peer_socket.close()
            raise IndexError
        await accept_tls(protocol, peer_socket, context)

    failed_sockets, accept_tls = [], accepting.accept_tls
    monkeypatch.setattr(accepting, "accept_tls", fail_once)
    async with start_listener(server_files) as (port, open_silent_connection):
        assert await (await open_silent_connection()).read() == b""
        async with open_connection(port, create_client_context(client_files)) as connection:
            await assert_echo(connection)
    assert "IndexError" in caplog.text


async def test_pause_of_the_listener_ends_no_handshake(server_files, client_files):
    async with (
        start_listener(server_files, handshake_timeout_s=3) as (port, _),
        open_connection(port, create_client_context(client_files)) as connection,
    ):
        time.sleep(3.1)
        await asyncio.sleep(0.01)
        await assert_echo(connection)


async def test_plain_connection_is_lost_after_its_handshake_task_is_cancelled():
    class EvictedConnection(asyncio.Protocol):
        def connection_made(self, transport):
            for task in listener._hosts:
                task.cancel()

        def connection_lost(self, exc):
            lost_event.set()

    listener, lost_event = accepting.Listener(EvictedConnection, ssl_context=None), asyncio.Event()
    server_socket = socket.create_server(("127.0.0.1", 0))
    server_socket.setblocking(False)
    socket.create_connection(server_socket.getsockname()).close()
    async with asyncio.timeout(10):
        await run_until_first(listener.serve_sockets([server_socket]), lost_event.wait())
