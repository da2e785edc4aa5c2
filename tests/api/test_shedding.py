"""Rejections that are written before aiohttp creates a request."""

import asyncio
import re
from collections import Counter
from random import Random
from types import SimpleNamespace

import pytest
from aiohttp import web

from venire.gateway.errors import OverloadedError
from venire.gateway.frontend.authentication import Authenticator
from venire.gateway.frontend.calls import Route
from venire.gateway.frontend.connections import HttpServer
from venire.gateway.frontend.router import Router
from venire.gateway.frontend.server import open_loopback_sockets, start_listeners
from venire.gateway.tenants import create_api_key


def check_admission(account, body):
    if body.startswith(b"shed"):
        raise OverloadedError(body.decode())


class Connection:
    def __init__(self, reader, writer, api_key):
        self.reader, self.writer, self._api_key = reader, writer, api_key

    def format_request(self, body, headers=(), *, is_chunked=False, version="1.1"):
        fields = {"Host": "localhost", "Authorization": f"Bearer {self._api_key}", **dict(headers)}
        fields |= {"Transfer-Encoding": "chunked"} if is_chunked else {"Content-Length": len(body)}
        lines = [f"POST /echo HTTP/{version}", *(f"{k}: {v}" for k, v in fields.items()), "", ""]
        encoded_body = b"%x\r\n%b\r\n0\r\n\r\n" % (len(body), body) if is_chunked else body
        return "\r\n".join(lines).encode() + encoded_body

    async def read_response(self):
        async with asyncio.timeout(20):
            head = await self.reader.readuntil(b"\r\n\r\n")
            size_bytes = int(re.search(rb"Content-Length: (\d+)", head)[1])
            body = await self.reader.readexactly(size_bytes)
        return SimpleNamespace(status=int(head.split()[1]), head=head, body=body)

    async def send_request(self, body, headers=(), **options):
        self.writer.write(self.format_request(body, headers, **options))
        return await self.read_response()


@pytest.fixture
async def server(tmp_path, monkeypatch):
    """A server that has shed one request, whose response is `first_rejection`."""

    async def echo_body(call):
        server.handled_bodies.append(call.body)
        check_admission(call.account, call.body)
        await asyncio.sleep(0.001)
        return web.Response(body=call.body)

    async def open_connection():
        streams = await asyncio.open_connection(*listeners[0].sockets[0].getsockname())
        connections.append(Connection(*streams, api_key))
        return connections[-1]

    monkeypatch.setattr("venire.gateway.frontend.router._SHEDDING_DURATION_S", 600)
    api_key, connections = create_api_key(tmp_path / "tenants.json", "first"), []
    server = SimpleNamespace(handled_bodies=[], counts=Counter(), open_connection=open_connection)
    route = Route(
        "POST", "/echo", echo_body, "", max_body_size_bytes=999, check_admission=check_admission
    )
    server.http = HttpServer(
        Router([route], Authenticator(tmp_path / "tenants.json"), server.counts, bool)
    )
    listeners = await start_listeners(server.http, open_loopback_sockets("127.0.0.1:0"))
    server.connection = await open_connection()
    server.first_rejection = await server.connection.send_request(b"shed")
    assert server.handled_bodies.pop() == b"shed"
    yield server
    for connection in connections:
        connection.writer.close()
    for listener in listeners:
        listener.close()
    await server.http.shutdown(0.01)


async def test_rejection_skips_the_handler_and_equals_its_response(server):
    def list_lines(response):
        head = re.sub(rb"Server: .*\n|(?<=Date: ).*GMT", b"", response.head)
        return [*sorted(head.splitlines()), response.body]

    # More than the 32 unconsumed requests at which aiohttp's parser pauses.
    for _ in range(100):
        response = await server.connection.send_request(b"shed")
        assert list_lines(response) == list_lines(server.first_rejection)
    server.connection.writer.write(2 * server.connection.format_request(b"admit"))
    for _ in range(2):
        assert (await server.connection.read_response()).body == b"admit"
    assert server.handled_bodies == [b"admit"] * 2
    assert server.counts == {429: 101, 200: 2}


@pytest.mark.parametrize(
    ("body", "headers", "expected_status"),
    [
        (b"shed", {"Authorization": "Bearer invalid"}, 401),
        (b"shed", {"Content-Encoding": "gzip"}, 415),
        (b"shed" * 250, {}, 413),
        (b"shed", {"Transfer-Encoding": "chunked"}, 400),
    ],
    ids=["key", "compression", "size", "two_lengths"],
)
async def test_other_errors_take_precedence(server, body, headers, expected_status):
    assert (await server.connection.send_request(body, headers)).status == expected_status


@pytest.mark.parametrize("options", [{"headers": {"Connection": "close"}}, {"version": "1.0"}])
async def test_connection_is_closed_after_a_rejection_if_the_client_asks(server, options):
    assert (await server.connection.send_request(b"shed", **options)).status == 429
    assert await asyncio.wait_for(server.connection.reader.read(), 20) == b""


@pytest.mark.parametrize("seed", range(3))
async def test_responses_keep_their_order_however_requests_are_split(server, seed):
    random, connection = Random(seed), server.connection
    nested_request = connection.format_request(b"nested")
    for _ in range(60):
        prefixes = [
            b"%b %d;" % (random.choice([b"shed", b"shed", b"admit"]), random.getrandbits(32))
            for _ in range(random.randint(1, 4))
        ]
        data = b"".join(
            connection.format_request(prefix + nested_request, is_chunked=random.random() < 0.3)
            for prefix in prefixes
        )
        while data:
            size_bytes = random.randint(1, 800)
            connection.writer.write(data[:size_bytes])
            data = data[size_bytes:]
            for _ in range(random.randrange(6)):
                await asyncio.sleep(0)
        for prefix in prefixes:
            assert prefix in (await connection.read_response()).body
    assert b"nested" not in server.handled_bodies
    assert server.counts.total() > len(server.handled_bodies) + 10


async def test_client_that_does_not_read_gets_the_backpressure_of_aiohttp(server):
    [handler] = server.http.connections
    handler.pause_writing()
    assert (await server.connection.send_request(b"shed")).status == 429
    assert server.handled_bodies == [b"shed"]


async def test_one_loop_iteration_starts_a_bounded_number_of_requests(server):
    for connection in [await server.open_connection() for _ in range(100)]:
        connection.writer.write(connection.format_request(b"shed"))
    async with asyncio.timeout(20):
        while (previous_count := server.counts[429]) < 101:
            await asyncio.sleep(0)
            assert server.counts[429] - previous_count <= 32
