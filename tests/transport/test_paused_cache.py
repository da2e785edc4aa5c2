"""A cache that pauses for its owner's limits does a bounded amount of work."""

import asyncio
import socket
from contextlib import suppress

import pytest

from tests.delivery.harness import wait_until
from tests.support.ports import allocate_address
from venire.runtime import cancel_tasks
from venire.transport import blob_server
from venire.transport.blob_client import BlobClient
from venire.transport.blob_server import BlobServer
from venire.transport.blobs import DESCRIPTION_PATH, CacheDescription, parse_cache_url

REQUEST = b"GET /v1/cache HTTP/1.1\r\n\r\n"


@pytest.fixture
async def server():
    server = BlobServer(CacheDescription(1, 50), is_paused=lambda: server.is_paused)
    server.is_paused, server.url = True, parse_cache_url(f"http://{allocate_address()}")
    task = asyncio.create_task(server.serve_address(server.url.authority))
    await asyncio.sleep(0)
    yield server
    await cancel_tasks(task)


@pytest.mark.parametrize("first_request", [REQUEST, REQUEST.replace(b"GET", b"POST")])
async def test_connection_is_not_read_between_a_refusal_and_the_end_of_the_pause(
    server, first_request
):
    reader, writer = await asyncio.open_connection(server.url.host, server.url.port)
    try:
        writer.write(first_request)
        assert b" 503 " in await reader.readuntil(b"\r\n\r\n")
        writer.write(REQUEST)
        await asyncio.sleep(0.2)  # A longer delay does not change the result.
        server.is_paused = False
        assert b" 200 " in await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 60)
    finally:
        writer.close()


async def test_reconnecting_client_gets_a_bounded_number_of_responses(server):
    client = BlobClient(allows_private_addresses=True)
    with suppress(TimeoutError):
        async with asyncio.timeout(60):
            for _ in range(100):
                await client.fetch_body(
                    server.url, DESCRIPTION_PATH, max_size_bytes=0, timeout_s=10
                )
                client.close()
    assert server.sent_bytes < 1000


async def fetch_description(server, client):
    return await client.fetch_body(server.url, DESCRIPTION_PATH, max_size_bytes=0, timeout_s=60)


async def test_paused_cache_keeps_no_sockets_of_a_reconnecting_client(server):
    client = BlobClient(allows_private_addresses=True)
    for _ in range(100):
        assert await fetch_description(server, client) is None
        client.close()
    assert len(server.activity_times_s) < 10


async def test_client_does_not_reuse_a_refused_connection(server):
    client = BlobClient(allows_private_addresses=True)
    assert await fetch_description(server, client) is None
    assert server.sent_bytes and not client.idle_connections


async def test_port_reopens_after_the_pause_once_it_is_free(server, monkeypatch, caplog):
    monkeypatch.setattr(blob_server, "_SWEEP_INTERVAL_S", 0.01)
    client = BlobClient(allows_private_addresses=True)
    await fetch_description(server, client)
    with socket.create_server((server.url.host, server.url.port)):
        server.is_paused = False
        await wait_until(lambda: "cannot reopen" in caplog.text)
    async with asyncio.timeout(60):
        while not await fetch_description(server, client):
            await asyncio.sleep(0.01)
    client.close()
