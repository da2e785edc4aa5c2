"""The HTTP layer around small routes, with its limits lowered."""

import asyncio
import math
import socket
import ssl
import time
from contextlib import AsyncExitStack, suppress
from datetime import UTC, datetime, timedelta
from ipaddress import ip_address
from random import Random
from types import SimpleNamespace

import pytest
from aiohttp import web
from cryptography import x509
from cryptography.hazmat.primitives import hashes
from cryptography.hazmat.primitives.asymmetric import rsa
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from tests.support.waiting import wait_until_async
from venire.config import ConfigError
from venire.cpu_budget import CpuBudget
from venire.gateway.config import HttpsFiles
from venire.gateway.frontend import calls, connections, https, memory_budget, router
from venire.gateway.frontend.authentication import Authenticator
from venire.gateway.frontend.https import HttpsContext
from venire.gateway.frontend.server import open_api_sockets
from venire.gateway.frontend.throttle import Throttle
from venire.gateway.monitoring.response_counts import ResponseCounts
from venire.protocol.api import parse_tenant_id
from venire.runtime import cancel_tasks
from venire.tenancy.tenants import ApiKeyRecord, Tenant, generate_api_key, hash_api_key
from venire.transport.authority import create_authority, issue_tls_files

LARGE_BODY = Random(0).randbytes(8 << 20)


def issue_certificate(directory):
    authority = create_authority()
    files = issue_tls_files(authority, directory, role="gateway", name="a", hosts=["127.0.0.1"])
    return files, ssl.create_default_context(cadata=authority.certificate_pem)


class LimitedServer:
    def __init__(self, directory, cleanups, is_https):
        self._cleanups = cleanups
        self.api_keys = [generate_api_key(), generate_api_key()]
        self.call_events = asyncio.Queue()
        self.https = self.client_context = None
        if is_https:
            self.files, self.client_context = issue_certificate(directory)
            self.https = HttpsContext(HttpsFiles(self.files.certificate_path, self.files.key_path))

    async def start(self):
        routes = [
            calls.Route("POST", "/echo", self._echo_body, "", True, max_body_size_bytes=1 << 20),
            calls.Route("POST", "/wait", self._wait_forever, "", True, max_body_size_bytes=1 << 20),
            calls.create_probe_route("/probe", self._wait_forever, "", str),
            calls.create_probe_route("/page", self._get_page, "", str),
            calls.Route("POST", "/personal", self._echo_body, "", True, uses_api_key=True),
            calls.Route("POST", "/stream", self._stream_forever, ""),
            calls.Route("POST", "/large", lambda call: calls.send_body(call, LARGE_BODY, {}), ""),
        ]
        tenants = (
            Tenant("tenant", parse_tenant_id(key), [ApiKeyRecord("", hash_api_key(key), None)])
            for key in self.api_keys
        )
        backend = SimpleNamespace(authenticator=Authenticator(tenants), throttle=Throttle())
        backend.authenticator.lease_end_ms = math.inf
        self.http_server = server = connections.HttpServer(
            router.Router(routes, backend, ResponseCounts(1).get_counter(0))
        )
        sockets = open_api_sockets("127.0.0.1:0", is_https=False)
        self._address = sockets[0].getsockname()
        task = asyncio.create_task(server.run(sockets, self.https))
        self._cleanups.push_async_callback(cancel_tasks, task)

    async def connect(self, data):
        reader, writer = await asyncio.open_connection(*self._address, ssl=self.client_context)
        self._cleanups.callback(lambda: writer.transport.abort())
        writer.write(data)
        return reader, writer

    async def send_head(self, path, *, tenant_index=0, size_bytes=0):
        api_key = "" if tenant_index is None else self.api_keys[tenant_index]
        head = (
            f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {size_bytes}\r\n"
            f"Authorization: Bearer {api_key}\r\nConnection: close\r\nExpect: 100-continue\r\n\r\n"
        )
        reader, writer = await self.connect(head.encode())
        if size_bytes:
            assert await reader.readuntil(b"\r\n\r\n") == b"HTTP/1.1 100 Continue\r\n\r\n"
        return reader, writer

    async def fetch_status(self, path, **options):
        reader, _ = await self.send_head(path, **options)
        return int((await reader.readline()).split()[1])

    async def _echo_body(self, call):
        return calls.build_json_response(call.body)

    async def _get_page(self, call):
        return web.Response(body=LARGE_BODY[:100_000])

    async def _wait_forever(self, call):
        self.call_events.put_nowait("started")
        try:
            await asyncio.Event().wait()
        finally:
            self.call_events.put_nowait("ended")

    async def _stream_forever(self, call):
        async def generate_chunks():
            try:
                while True:
                    yield bytes(65_536)
            finally:
                self.call_events.put_nowait("ended")

        return await calls.stream_lines(call, generate_chunks())


@pytest.fixture(params=["http", "https"])
async def server(tmp_path, request, monkeypatch):
    monkeypatch.setattr(connections, "_SHUTDOWN_TIMEOUT_S", 0.01)
    async with AsyncExitStack() as cleanups:
        yield LimitedServer(tmp_path, cleanups, request.param == "https")


async def read_until_closed(reader):
    with suppress(ConnectionResetError):
        return await asyncio.wait_for(reader.read(), 20)
    return b""


async def test_waiting_requests_are_bounded_per_tenant_until_they_disconnect(server, monkeypatch):
    monkeypatch.setattr(router, "_TENANT_MEMORY_BYTES", 8 * 64 * 1024)
    await server.start()
    for _ in range(4):
        _, writer = await server.send_head("/wait")
        assert await server.call_events.get() == "started"
    assert await server.fetch_status("/echo") == 429
    assert await server.fetch_status("/echo", tenant_index=1) == 200
    writer.close()
    assert await server.call_events.get() == "ended"
    assert await server.fetch_status("/echo") == 200


async def test_anonymous_calls_of_one_route_do_not_exclude_another(server, monkeypatch):
    monkeypatch.setattr(router, "_ANONYMOUS_MEMORY_BYTES", 2 * 64 * 1024)
    await server.start()
    await server.send_head("/wait", tenant_index=None)
    assert await server.call_events.get() == "started"
    assert await server.fetch_status("/wait", tenant_index=None) == 429
    assert await server.fetch_status("/echo", tenant_index=None) == 200


async def test_oldest_stalled_upload_gives_way_to_a_new_call(server, monkeypatch):
    monkeypatch.setattr(router, "_ANONYMOUS_MEMORY_BYTES", 4 * 64 * 1024)
    monkeypatch.setattr(memory_budget, "_STALL_TIMEOUT_S", 0)
    await server.start()
    (first_reader, _), (second_reader, second_writer) = [
        await server.send_head("/echo", tenant_index=None, size_bytes=size_bytes)
        for size_bytes in (1 << 20, 1)
    ]
    assert await server.fetch_status("/echo", tenant_index=None) == 200
    assert await read_until_closed(first_reader) == b""
    second_writer.write(b"a")
    assert b"200" in await second_reader.readline()


async def test_large_response_is_complete_before_the_connection_closes(server):
    await server.start()
    reader, _ = await server.send_head("/large")
    assert (await read_until_closed(reader)).endswith(b"\r\n\r\n" + LARGE_BODY)


@pytest.mark.parametrize("server", ["https"], indirect=True)
async def test_certificate_is_replaced_only_by_a_valid_pair(server, tmp_path):
    await server.start()
    key_path = server.files.key_path
    old_key, old_context = key_path.read_bytes(), server.client_context
    _, new_context = issue_certificate(tmp_path)
    for key, server.client_context in (
        (old_key, old_context),
        (key_path.read_bytes(), new_context),
    ):
        key_path.write_bytes(key)
        server.https.reload_certificate()
        assert await server.fetch_status("/echo") == 200


def write_rsa_certificate(files, start_offset_days, end_offset_days):
    key = rsa.generate_private_key(public_exponent=65537, key_size=2048)
    name, now = x509.Name.from_rfc4514_string("CN=gateway"), datetime.now(UTC)
    validity = now + timedelta(days=start_offset_days), now + timedelta(days=end_offset_days)
    certificate = (
        x509.CertificateBuilder(name, name, key.public_key(), 1, *validity)
        .add_extension(
            x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))]), False
        )
        .sign(key, hashes.SHA256())
        .public_bytes(Encoding.PEM)
    )
    files.certificate_path.write_bytes(certificate)
    files.key_path.write_bytes(key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
    return certificate


@pytest.mark.parametrize("server", ["https"], indirect=True)
async def test_certificate_is_replaced_by_one_of_another_key_type(server):
    await server.start()
    certificate = write_rsa_certificate(server.files, -1, 1)
    server.https.reload_certificate()
    server.client_context = ssl.create_default_context(cadata=certificate.decode())
    assert await server.fetch_status("/echo") == 200


@pytest.mark.parametrize("server", ["https"], indirect=True)
async def test_certificate_is_replaced_only_within_the_validity_of_the_new_one(server, monkeypatch):
    await server.start()
    context = server.https.get_context()
    for offsets_days in ((-2, -1), (1, 3)):
        write_rsa_certificate(server.files, *offsets_days)
        server.https.reload_certificate()
        assert await server.fetch_status("/echo") == 200
    later = datetime.now(UTC) + timedelta(days=2)
    monkeypatch.setattr(https, "datetime", SimpleNamespace(now=lambda _: later))
    server.https.reload_certificate()
    assert server.https.get_context() is not context


async def test_key_that_cannot_be_checked_is_not_served_as_anonymous(server):
    await server.start()
    server.http_server.router._backend.authenticator.lease_end_ms = -math.inf
    assert [await server.fetch_status(path) for path in ("/echo", "/personal")] == [200, 503]


async def test_slow_body_times_out(server, monkeypatch):
    monkeypatch.setattr(router, "_BODY_TIMEOUT_S", 0.05)
    await server.start()
    assert await server.fetch_status("/echo", size_bytes=10) == 408


async def test_slow_reader_is_disconnected_without_a_final_chunk(server, monkeypatch):
    monkeypatch.setattr(calls, "_WRITE_TIMEOUT_S", 0.05)
    await server.start()
    reader, _ = await server.send_head("/stream")
    assert await server.call_events.get() == "ended"
    assert not (await read_until_closed(reader)).endswith(b"0\r\n\r\n")


async def test_idle_connections_are_closed_but_waiting_calls_are_not(server, monkeypatch):
    monkeypatch.setattr(connections, "_MAX_ANONYMOUS_CONNECTION_COUNT", 2)
    await server.start()
    waiting_reader, _ = await server.send_head("/wait")
    assert await server.call_events.get() == "started"
    readers = [(await server.connect(b"POST /echo HTTP/1.1\r\nHo"))[0] for _ in range(3)]
    assert await read_until_closed(readers[0]) == b""
    assert not readers[2].at_eof()
    monkeypatch.setattr(connections, "_IDLE_TIMEOUT_S", 0)
    assert await read_until_closed(readers[2]) == b""
    assert not waiting_reader.at_eof()
    assert server.call_events.empty()


HEAD = b"GET /probe HTTP/1.1\r\nHost: localhost\r\n"
LARGE_HEADERS = b"".join(b"X-%d: %s\r\n" % (index, b"a" * 4000) for index in range(25))


@pytest.mark.parametrize(
    "data",
    [
        pytest.param(HEAD + LARGE_HEADERS, id="unfinished_headers"),
        pytest.param(HEAD + LARGE_HEADERS + b"\r\n", id="waiting_probe"),
        pytest.param(HEAD.replace(b"probe", b"none") + LARGE_HEADERS + b"\r\n", id="answered"),
        pytest.param(HEAD + b"Content-Length: 999999\r\n\r\n" + bytes(100_000), id="unread_body"),
        pytest.param((HEAD + b"\r\n") * 20, id="pipelined_requests"),
        pytest.param(HEAD.replace(b"probe", b"page") + b"\r\n", id="unread_response"),
        pytest.param(
            HEAD.replace(b"GET /probe", b"POST /wait") + b"\r\n" + HEAD + LARGE_HEADERS,
            id="headers_behind_a_reserved_call",
        ),
    ],
)
async def test_buffers_of_anonymous_connections_are_bounded(server, monkeypatch, data):
    monkeypatch.setattr(connections, "_MAX_ANONYMOUS_SIZE_BYTES", 1 << 20)
    await server.start()
    slow_reader, slow_writer = await server.connect(b"POST /echo HTTP/1.1\r\n")
    tasks = []
    for _ in range(20):
        reader, _ = await server.connect(data)
        tasks.append(asyncio.create_task(read_until_closed(reader)))
    await wait_until_async(lambda: sum(not task.done() for task in tasks) <= 5)
    slow_writer.write(b"Host: localhost\r\n\r\n")
    assert b"200" in await slow_reader.readline()
    await cancel_tasks(*tasks)


async def test_idle_connection_of_a_tenant_outlasts_floods_of_others(server, monkeypatch):
    monkeypatch.setattr(connections, "_MAX_ANONYMOUS_CONNECTION_COUNT", 2)
    monkeypatch.setattr(connections, "_MAX_TENANT_CONNECTION_COUNT", 3)
    await server.start()

    async def send_call(reader, writer, api_key):
        head = f"POST /echo HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {api_key}\r\n\r\n"
        writer.write(head.encode())
        await reader.readuntil(b'""\n')

    streams = []
    for api_key in [server.api_keys[0]] + [server.api_keys[1]] * 5 + [""] * 5:
        streams.append(await server.connect(b""))
        await send_call(*streams[-1], api_key)
    await wait_until_async(lambda: sum(not reader.at_eof() for reader, _ in streams) == 5)
    await send_call(*streams[0], server.api_keys[0])


async def test_finished_requests_and_read_bodies_are_not_charged(server, monkeypatch):
    monkeypatch.setattr(connections, "_MAX_ANONYMOUS_SIZE_BYTES", 2 << 20)
    await server.start()
    reader, writer = await server.connect(b"")
    head = b"POST /echo HTTP/1.1\r\nHost: a\r\nContent-Length: 300000\r\n" + LARGE_HEADERS[:40_070]
    for _ in range(30):
        writer.write(head + b"\r\n" + bytes(300_000))
        assert b"200 OK" in await reader.readuntil(b"\r\n\r\n")
        await reader.readexactly(400_003)
    writer.transport.abort()
    await wait_until_async(lambda: not list(server.http_server.anonymous_budget))


async def test_body_of_a_waiting_call_is_charged_only_to_its_reservation(server, monkeypatch):
    monkeypatch.setattr(connections, "_MAX_TENANT_SIZE_BYTES", 500_000)
    await server.start()
    for _ in range(20):
        _, writer = await server.send_head("/wait", size_bytes=60_000)
        writer.write(bytes(60_000))
        assert await server.call_events.get() == "started"
    assert not list(server.http_server.tenant_budget)


async def test_cpu_budget_leaves_most_of_a_busy_loop_free():
    budget = CpuBudget()

    async def run_slice():
        async with budget.acquire_slice(is_busy=True):
            end_time_s = time.thread_time() + 0.002
            while time.thread_time() < end_time_s:
                pass

    start_time_s = time.monotonic()
    await asyncio.gather(*(run_slice() for _ in range(20)))
    assert 20 * 0.002 / (time.monotonic() - start_time_s) < 0.2


@pytest.mark.parametrize("is_key_valid", [True, False])
async def test_first_request_counts_as_anonymous_only_without_a_valid_key(
    server, monkeypatch, is_key_valid
):
    monkeypatch.setattr(connections, "_MAX_ANONYMOUS_SIZE_BYTES", 10_000)
    await server.start()
    api_key = server.api_keys[0] if is_key_valid else generate_api_key()
    head = (
        "POST /echo HTTP/1.1\r\nHost: localhost\r\nContent-Length: 8000\r\n"
        f"Authorization: Bearer {api_key}\r\nConnection: close\r\n\r\n"
    )
    reader, _ = await server.connect(head.encode() + bytes(8000))
    assert (await read_until_closed(reader))[:12] == b"HTTP/1.1 200" * is_key_valid


def test_plain_http_is_refused_outside_loopback(monkeypatch):
    monkeypatch.setattr(socket, "create_server", None)
    with pytest.raises(ConfigError, match="not a loopback address"):
        open_api_sockets(is_https=False, address="0.0.0.0:0")


def test_api_port_is_not_shared_with_another_gateway():
    [first_socket] = open_api_sockets(is_https=False, address="127.0.0.1:0")
    with first_socket, pytest.raises(OSError, match="Address already in use"):
        open_api_sockets(is_https=False, address=f"127.0.0.1:{first_socket.getsockname()[1]}")
