import asyncio
from hashlib import sha256

import pytest

from tests.support.ports import allocate_address
from venire.protocol.messages import BlobReference
from venire.runtime import cancel_tasks
from venire.transport import blob_server
from venire.transport.blob_client import BlobClient, is_public_address
from venire.transport.blobs import (
    CacheDescription,
    CacheUrlError,
    decrypt_blob,
    encrypt_blob,
    parse_cache_url,
)


@pytest.fixture
async def server(monkeypatch):
    monkeypatch.setattr(blob_server, "MISS_TIMEOUT_S", 0)
    server = blob_server.BlobServer(CacheDescription(1, 50))
    server.url = parse_cache_url(f"http://{allocate_address()}")
    task = asyncio.create_task(server.serve_address(server.url.authority))
    await asyncio.sleep(0)
    yield server
    await cancel_tasks(task)


async def fetch_path(url, path, *, allows_private_addresses=True):
    client = BlobClient(allows_private_addresses=allows_private_addresses)
    try:
        return await client.fetch_body(url, path, max_size_bytes=1000, timeout_s=60)
    finally:
        client.close()


def test_ciphertext_from_a_holder_of_the_key_is_rejected():
    key = bytes(32)
    ciphertext = encrypt_blob(key, b"inputs")
    reference = BlobReference(
        key=key,
        digest=sha256(ciphertext).digest(),
        size_bytes=len(ciphertext),
        cache_indices=(0,),
        round_trip_ms=0,
        queue_time_ms=0,
    )
    assert decrypt_blob(reference, ciphertext) == b"inputs"
    assert decrypt_blob(reference, encrypt_blob(key, b"forged")) is None


def test_only_global_unicast_addresses_are_public():
    """This classifies strings, and opens no socket."""
    private_hosts = (
        "127.0.0.1 0.0.0.0 10.1.2.3 172.16.0.1 192.168.1.1 169.254.1.1 100.64.0.1 224.0.0.1 "
        ":: ::1 fe80::1 fc00::1 fec0::1 ff02::1 ::ffff:10.0.0.1 2002:c0a8:101::"
    )
    assert list(filter(is_public_address, private_hosts.split())) == []
    assert all(map(is_public_address, ["93.184.216.34", "2606:2800:220:1::1"]))


@pytest.mark.parametrize(
    "url", ["host:1", "ftp://host", "http://host:70000", "http://a@host", "http://host/a\r\nb: c"]
)
def test_malformed_cache_url_is_refused(url):
    with pytest.raises(CacheUrlError):
        parse_cache_url(url)


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
async def test_private_address_is_dialed_only_if_allowed(server, host):
    server.store_blob("/blob", b"data", ttl_s=60)
    url = server.url._replace(host=host)
    assert await fetch_path(url, "/blob", allows_private_addresses=False) is None
    assert await fetch_path(url, "/blob") == b"data"


async def test_request_waits_for_a_blob_that_arrives_after_it(server, monkeypatch):
    def handle_request(connection, path, handle=server.handle_request):
        server.handle_request = handle
        handle(connection, path)
        server.store_blob(path, b"data", ttl_s=60)

    server.handle_request = handle_request
    assert await fetch_path(server.url, "/blob") == b"data"


async def test_server_bounds_its_memory_and_the_requests_per_blob(server, monkeypatch):
    monkeypatch.setattr(blob_server, "MAX_STORED_SIZE_BYTES", 1500)
    server.store_blob("/old", bytes(1000), ttl_s=60)
    server.store_blob("/new", bytes(1000), ttl_s=60, max_request_count=1)
    bodies = [await fetch_path(server.url, path) for path in ("/old", "/new", "/new")]
    assert bodies == [None, bytes(1000), None]


async def test_blob_expires(server):
    server.store_blob("/blob", b"data", ttl_s=0)
    async with asyncio.timeout(60):
        while await fetch_path(server.url, "/blob"):
            await asyncio.sleep(0.2)


@pytest.mark.parametrize(
    "data",
    [b"\0\0\0", b"GET /" + b"a" * 9000, b"GET /a HTTP/1.1\r\n\r\n" * 2],
    ids=["garbage", "long", "pipelined"],
)
async def test_server_closes_a_malformed_request(server, data):
    reader, writer = await asyncio.open_connection(server.url.host, server.url.port)
    writer.write(data)
    assert await reader.read() == b""
    writer.close()
