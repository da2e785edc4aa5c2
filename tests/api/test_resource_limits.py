"""The HTTP layer around small routes, with its limits lowered."""

import asyncio
import socket
import time
from collections import Counter
from contextlib import AsyncExitStack, suppress

import pytest

from venire.config import ConfigError
from venire.gateway.frontend import calls, connections, router
from venire.gateway.frontend.authentication import Authenticator
from venire.gateway.frontend.budgets import CpuBudget
from venire.gateway.frontend.server import open_loopback_sockets, start_listeners
from venire.gateway.tenants import create_api_key


class LimitedServer:
    def __init__(self, tenants_path, cleanups):
        self._tenants_path = tenants_path
        self._cleanups = cleanups
        self.api_keys = [create_api_key(tenants_path, name) for name in ("first", "second")]
        self.call_events = asyncio.Queue()

    async def start(self):
        routes = [
            calls.Route("POST", "/echo", self._echo_body, "", max_body_size_bytes=100),
            calls.Route("POST", "/wait", self._wait_forever, ""),
            calls.Route("POST", "/stream", self._stream_forever, ""),
        ]
        handler = router.Router(routes, Authenticator(self._tenants_path), Counter(), bool)
        self.http = connections.HttpServer(handler)
        listeners = await start_listeners(self.http, open_loopback_sockets("127.0.0.1:0"))
        self._cleanups.push_async_callback(self.http.shutdown, 0.01)
        for listener in listeners:
            self._cleanups.callback(listener.close)
        self._address = listeners[0].sockets[0].getsockname()

    async def connect(self, data):
        reader, writer = await asyncio.open_connection(*self._address)
        self._cleanups.callback(writer.close)
        writer.write(data)
        return reader, writer

    async def send_head(self, path, *, tenant_index=0, size_bytes=0):
        head = (
            f"POST {path} HTTP/1.1\r\nHost: localhost\r\nContent-Length: {size_bytes}\r\n"
            f"Authorization: Bearer {self.api_keys[tenant_index]}\r\n\r\n"
        )
        return await self.connect(head.encode())

    async def fetch_status(self, path, **options):
        reader, _ = await self.send_head(path, **options)
        return int((await reader.readline()).split()[1])

    async def _echo_body(self, call):
        return calls.build_json_response(call.body)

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


@pytest.fixture
async def server(tmp_path):
    async with AsyncExitStack() as cleanups:
        yield LimitedServer(tmp_path / "tenants.json", cleanups)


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
    monkeypatch.setattr(connections, "_MAX_IDLE_CONNECTION_COUNT", 2)
    await server.start()
    waiting_reader, _ = await server.send_head("/wait")
    assert await server.call_events.get() == "started"
    readers = [(await server.connect(b"POST /echo HTTP/1.1\r\nHo"))[0] for _ in range(3)]
    assert await read_until_closed(readers[0]) == b""
    assert not readers[2].at_eof()
    monkeypatch.setattr(connections, "_IDLE_TIMEOUT_S", 0)
    server.http.close_idle_connections()
    assert await read_until_closed(readers[2]) == b""
    assert not waiting_reader.at_eof()
    assert server.call_events.empty()


async def test_cpu_budget_leaves_most_of_a_busy_loop_free():
    budget = CpuBudget(lambda: True)

    async def run_slice():
        async with budget.acquire_slice():
            end_time_s = time.thread_time() + 0.002
            while time.thread_time() < end_time_s:
                pass

    start_time_s = time.monotonic()
    await asyncio.gather(*(run_slice() for _ in range(20)))
    assert 20 * 0.002 / (time.monotonic() - start_time_s) < 0.2


def test_plain_http_is_refused_outside_loopback(monkeypatch):
    monkeypatch.setattr(socket, "create_server", None)
    with pytest.raises(ConfigError, match="not a loopback address"):
        open_loopback_sockets("0.0.0.0:0")


def test_api_port_is_not_shared_with_another_gateway():
    [first_socket] = open_loopback_sockets("127.0.0.1:0")
    with first_socket, pytest.raises(OSError, match="Address already in use"):
        open_loopback_sockets(f"127.0.0.1:{first_socket.getsockname()[1]}")
