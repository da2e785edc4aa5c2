"""A cache that pauses for its owner's limits does a bounded amount of work."""

import asyncio
from contextlib import suppress

import pytest

from tests.support.ports import allocate_address
from venire.runtime import cancel_tasks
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


async def test_connection_is_not_read_between_a_refusal_and_the_end_of_the_pause(server):
    reader, writer = await asyncio.open_connection(server.url.host, server.url.port)
    try:
        writer.write(REQUEST)
        assert b" 503 " in await reader.readuntil(b"\r\n\r\n")
        writer.write(REQUEST)
        await asyncio.sleep(0.2)  # A longer delay does not change the result.
        server.is_paused = False
        assert b" 200 " in await asyncio.wait_for(reader.readuntil(b"\r\n\r\n"), 60)
    finally:
        writer.close()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a paused cache accepts connections")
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
