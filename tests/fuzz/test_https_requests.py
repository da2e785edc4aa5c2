"""Mutated HTTP requests over TLS, sent in one segment with the end of the client's handshake."""

import asyncio
import socket
import ssl
from contextlib import AsyncExitStack, suppress
from random import Random

import pytest

from tests.api.test_resource_limits import LimitedServer
from tests.fuzz.mutation import SEEDS, mutate_bytes

INVALID_TARGETS = (b"http://[]@/", b"http://[/", b"http://a:99999/", b"http://xn--a/")
TARGETS = (b"/page?a=%ff", b"http://user@[::1]:80/page", b"http://localhost:80/echo", b"*", b"a:1")
HEADERS = (
    b"Content-Length: 2\r\n\r\nab",
    b"Transfer-Encoding: chunked\r\n\r\n2\r\nab\r\n0\r\n\r\n",
    b"Authorization: Basic YTpi\r\n\r\n",
    b"Connection: upgrade\r\nUpgrade: websocket\r\n\r\n",
)


@pytest.fixture
async def server(tmp_path, caplog):
    """Afterwards, the server must still answer, and must have logged no error."""
    async with AsyncExitStack() as cleanups:
        server = LimitedServer(tmp_path, cleanups, is_https=True)
        await server.start()
        yield server
        assert await asyncio.wait_for(server.fetch_status("/echo"), 30) == 200
    assert [record for record in caplog.get_records("call") if record.levelname == "ERROR"] == []


def send_with_handshake(server, request, *, is_read):
    incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
    tls = server.client_context.wrap_bio(incoming, outgoing, server_hostname="127.0.0.1")

    def run_step(operation):
        while True:
            try:
                return operation()
            except ssl.SSLWantReadError:
                connection.sendall(outgoing.read())
                data = connection.recv(65_536)
                incoming.write(data) if data else incoming.write_eof()

    with socket.create_connection(server._address, timeout=30) as connection:
        run_step(tls.do_handshake)
        tls.write(request)
        connection.sendall(outgoing.read())
        if is_read:
            return run_step(lambda: tls.read(65_536))
        connection.shutdown(socket.SHUT_WR)
        with suppress(ConnectionResetError):
            while connection.recv(65_536):
                pass
        return None


@pytest.mark.parametrize("target", INVALID_TARGETS)
async def test_invalid_target_gets_400(server, target):
    request = b"GET %b HTTP/1.1\r\nHost: localhost\r\n\r\n" % target
    response = await asyncio.to_thread(send_with_handshake, server, request, is_read=True)
    assert response.split()[1] == b"400"


@pytest.mark.parametrize("seed", SEEDS)
async def test_mutated_requests_end_only_their_connections(server, seed):
    random = Random(seed)
    for _ in range(150):
        target = random.choice(TARGETS + INVALID_TARGETS)
        index = random.randrange(len(target))
        target = target[:index] + bytes(random.choices(b"[]@:/%#\\", k=2)) + target[index + 1 :]
        method = random.choice((b"GET", b"POST", b"CONNECT", b"OPTIONS"))
        request = b"%b %b HTTP/1.1\r\nHost: a\r\n%b" % (method, target, random.choice(HEADERS))
        if random.random() < 0.3:
            request = mutate_bytes(request, random) or request
        await asyncio.to_thread(send_with_handshake, server, request, is_read=False)
